#include "tools/cli/source_reader.h"

#include <xxhash.h>

#include <algorithm>

namespace mendfs {

Result<Buffer> SourceReader::ContinuePass(Pass& pass) const {
  // The additional byte lets one call see the end of a small file.
  const size_t source_bytes = source_.GetStatus().st_size;
  const size_t capacity =
      source_bytes > 0 ? std::min<size_t>(source_bytes + 1, kMaxAtomicBytes) : kMaxAtomicBytes;
  Result<size_t> size;
  const Buffer buffer =
      Buffer::Create(capacity, [&](char* output) { size = source_.Read({output, capacity}); });
  RETURN_IF_ERROR(size);
  RETURN_IF_ERROR(source_.CheckUnmodified());
  pass = {pass.byte_count + *size, XXH3_64bits_withSeed(buffer.GetView().data(), *size, pass.checksum),
          *size < capacity};
  return buffer.Slice(0, *size);
}

// A writer can restore the modification time, and a store into a shared mapping need not set any time, so
// only a second pass shows them. A file of /proc or /sys has no blocks and a false size, and changes between
// any two reads.
Result<Buffer> SourceReader::ReadChunk() {
  Result<Buffer> chunk = ContinuePass(pass_);
  const struct stat& status = source_.GetStatus();
  if (!chunk || !pass_.is_at_end || !S_ISREG(status.st_mode)) return chunk;
  if (status.st_blocks == 0 && std::cmp_not_equal(pass_.byte_count, status.st_size)) return chunk;
  RETURN_IF_ERROR(source_.Rewind(pass_.byte_count));
  Pass second_pass;
  while (!second_pass.is_at_end) RETURN_IF_ERROR(ContinuePass(second_pass));
  return second_pass == pass_ ? chunk : source_.MakeModifiedError();
}

}  // namespace mendfs
