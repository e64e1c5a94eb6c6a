#include "tools/cli/archive/archive_state.h"

#include <cstdio>

#include "tools/cli/terminal.h"

namespace mendfs {

void ArchiveState::CountFile(CopyAction action) {
  ++file_counts_[static_cast<size_t>(action)];
  ++command_client_.file_count;
}

void ArchiveState::ReportFailure(const Error& error) {
  ++failure_count_;
  const bool stops = error.code == EROFS || error.code == ENOSPC || error.code == EDQUOT;
  if (stops && stop_code_.exchange(error.code) != 0) return;
  std::fputs(fmt::format("mendfs: {}\n", FormatError(error)).c_str(), stderr);
}

Result<> ArchiveState::PrintSummary() const {
  const auto get_count = [this](CopyAction action) {
    return file_counts_[static_cast<size_t>(action)].load();
  };
  fmt::print("Files: {} copied ({}), {} with new metadata, {} unchanged.\n", get_count(CopyAction::kCopy),
             FormatBytes(command_client_.transferred_bytes), get_count(CopyAction::kUpdateMetadata),
             get_count(CopyAction::kSkip));
  if (removed_name_count_ > 0) {
    fmt::print(stderr,
               "mendfs: left out {} names that had been removed before the latest `get -a` into the source; "
               "--removed-since TIME copies those that a backup has first missed at TIME or later\n",
               removed_name_count_.load());
  }
  if (IsStopped())
    return MakeError(stop_code_.load(), "the copy has stopped; run the same command to resume it");
  if (failure_count_ == 0) return {};
  return MakeError(EIO, "the copy is incomplete; errors above: {}", failure_count_.load());
}

}  // namespace mendfs
