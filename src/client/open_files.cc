#include "client/open_files.h"

#include <vector>

#include "base/task_group.h"
#include "base/test_hooks.h"
#include "client/session.h"

namespace mendfs {
namespace {

constexpr int kRenewalsPerLifetime = 4;
constexpr size_t kMaxConcurrentRenewals = 1024;

}  // namespace

std::shared_ptr<void> OpenFiles::Add(FileId file_id) {
  OpenFile& file = (*files_)[file_id];
  ++file.handle_count;
  return {&file, [files = files_, file_id](OpenFile* closed) {
            if (--closed->handle_count == 0) files->erase(file_id);
          }};
}

Task<> OpenFiles::RenewOrphans() {
  TaskGroup renewals(session_.scheduler);
  while (true) {
    co_await session_.scheduler.Sleep(session_.cluster.timing.orphan_lifetime / kRenewalsPerLifetime);
    std::vector<FileId> file_ids;
    for (auto& [file_id, file] : *files_) {
      if (!std::exchange(file.is_renewing, true)) file_ids.push_back(file_id);
    }
    for (const FileId file_id : file_ids) {
      co_await renewals.WaitUntilBelow(kMaxConcurrentRenewals);
      renewals.Spawn(RenewOrphan(file_id));
    }
  }
}

Task<> OpenFiles::RenewOrphan(FileId file_id) {
  const Key key = MakeInodeKey(file_id);
  const Result<SnapshotPointer> snapshot = co_await session_.reader.Read(key);
  if (snapshot && (*snapshot)->value.IsOrphan()) {
    CountBranch("open orphan renewed");
    // A failure is retried at the next interval.
    std::ignore = co_await session_.proposer.Update(key, [](Proposal& proposal) -> Result<> {
      if (proposal.GetValue().IsOrphan()) proposal.Modify();
      return {};
    });
  }
  if (const auto file = files_->find(file_id); file != files_->end()) file->second.is_renewing = false;
}

}  // namespace mendfs
