#include "client/compare_and_write.h"

#include "client/content_version.h"
#include "client/operations.h"
#include "client/pages.h"
#include "client/read_cache.h"

namespace mendfs {

Task<Result<>> CompareAndWrite(Session& session, FileId file_id, uint64_t offset, Buffer bytes,
                               absl::FunctionRef<Result<>(std::string_view)> check_bytes, LockFence fence) {
  const ByteRange range{offset, offset + bytes.GetSize()};
  // Each repetition follows another change of the file, so some writer always makes progress.
  while (true) {
    ContentVersion version;
    Buffer stored_bytes;
    CO_RETURN_IF_ERROR(
        co_await ReadContent(session, file_id, fence, [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
          version = GetContentVersion(*snapshot->value.FindInode());
          if (version.size < range.end) co_return {};
          CO_ASSIGN_OR_RETURN(stored_bytes, co_await FetchRange(session, file_id, *snapshot, range));
          co_return {};
        }));
    if (version.size < range.end) {
      co_return MakeError(EIO, "file {} has been truncated to {} bytes, below {}", file_id, version.size,
                          range.end);
    }
    CO_RETURN_IF_ERROR(check_bytes(stored_bytes.GetView()));
    const Result<uint64_t> result = co_await Write(session, {}, file_id, offset, bytes, fence, version);
    if (!HasErrorCode(result, ECANCELED)) co_return result.map([](uint64_t) {});
  }
}

}  // namespace mendfs
