#include "client/compare_and_write.h"

#include "client/content_version.h"
#include "client/operations.h"
#include "client/pages.h"
#include "client/read_cache.h"

namespace mendfs {

Task<Result<>> CompareAndWrite(Session& session, FileId file_id, ByteRange range,
                               absl::FunctionRef<Result<Buffer>(std::string_view)> make_bytes,
                               LockFence fence) {
  // Each repetition follows another change of the file, so some writer always makes progress.
  while (true) {
    ContentVersion version;
    Buffer stored_bytes;
    CO_RETURN_IF_ERROR(
        co_await ReadContent(session, file_id, fence, [&](const SnapshotPointer& snapshot) -> Task<Result<>> {
          version = GetContentVersion(*snapshot->value.FindInode());
          if (version.size <= range.begin) co_return {};
          const ByteRange stored_range{range.begin, std::min(range.end, version.size)};
          CO_ASSIGN_OR_RETURN(stored_bytes, co_await FetchRange(session, file_id, *snapshot, stored_range));
          co_return {};
        }));
    CO_ASSIGN_OR_RETURN(const Buffer bytes, make_bytes(stored_bytes.GetView()));
    const Result<uint64_t> result = co_await Write(session, {}, file_id, range.begin, bytes, fence, version);
    if (!HasErrorCode(result, ECANCELED)) co_return result.map([](uint64_t) {});
  }
}

}  // namespace mendfs
