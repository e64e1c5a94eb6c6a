// Reads the data of a local regular file once, without its holes. Every call of ReadChunk blocks.
#pragma once

#include <cstdint>
#include <utility>

#include "base/buffer.h"
#include "tools/cli/local_file.h"

namespace mendfs {

class ExtentReader {
 public:
  explicit ExtentReader(LocalFile source) : source_(std::move(source)) {}

  // Returns at most kMaxAtomicBytes, and nothing only at the end. Fails with EIO, at the latest in place of
  // the last chunk, if the size, the modification time or the change time of the source has changed.
  Result<Buffer> ReadChunk();
  // Of the latest chunk.
  uint64_t GetChunkOffset() const { return chunk_offset_; }
  bool IsAtEnd() const { return std::cmp_equal(next_offset_, source_.GetStatus().st_size); }

 private:
  // Sets the two offsets to the next range of data, or to the file's size.
  Result<> FindNextExtent();

  LocalFile source_;
  uint64_t chunk_offset_ = 0;
  uint64_t next_offset_ = 0;
  uint64_t extent_end_ = 0;
};

}  // namespace mendfs
