// The page cache of a kernel above a mount. It holds whole files, and answers without asking the session.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/data/page_leases.h"

namespace mendfs {

// Must be destroyed before its session.
class PageCache final : private LeasedPageCache {
 public:
  explicit PageCache(Session& session);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache() override { session_.on_content_change = nullptr; }

  // False where a mapping promises less than linearizability: beside an own change that is not acknowledged,
  // and with a clock that can stop.
  bool MayCache(FileId file_id);
  Task<Result<std::string>> Read(FileId file_id, uint64_t offset, uint32_t length);
  // Drops the file's pages, as a mount does itself for its own changes.
  Task<Result<>> ApplyOwnChange(FileId file_id, Task<Result<>> change);

 private:
  struct File {
    std::optional<std::string> bytes;
    TimePoint deadline = TimePoint::min();
    TimePoint read_time = TimePoint::min();
    size_t unacknowledged_change_count = 0;
    uint64_t started_change_count = 0;
  };

  bool IsOpen(FileId file_id) override;
  bool SetDeadline(FileId file_id, TimePoint deadline) override;
  Task<bool> Invalidate(FileId file_id) override;
  Duration EstimateDropDuration() override { return {}; }

  Session& session_;
  std::map<FileId, File> files_;
  PageLeases leases_{session_, *this};
};

}  // namespace mendfs
