// Reads the source of `put`, and detects a change during the copy. Every call blocks.
#pragma once

#include <cstdint>
#include <utility>

#include "base/buffer.h"
#include "tools/cli/local_file.h"

namespace mendfs {

class SourceReader {
 public:
  explicit SourceReader(LocalFile source) : source_(std::move(source)) {}

  // Fails with EIO once the source has been modified, at the latest in place of the last chunk.
  Result<Buffer> ReadChunk();
  bool IsAtEnd() const { return pass_.is_at_end; }

 private:
  struct Pass {
    uint64_t byte_count = 0;
    uint64_t checksum = 0;
    bool is_at_end = false;

    bool operator==(const Pass&) const = default;
  };

  Result<Buffer> ContinuePass(Pass& pass) const;

  LocalFile source_;
  Pass pass_;
};

}  // namespace mendfs
