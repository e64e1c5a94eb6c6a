#include "tools/cli/archive/archive_state.h"

#include <cstdio>

#include "tools/cli/terminal.h"

namespace mendfs {

Task<Result<CopyAction>> ArchiveState::CopyOrLink(
    Scheduler& scheduler, const FileMetadata& source, std::function<Task<Result<CopiedFile>>()> copy,
    std::function<Task<Result<CopyAction>>(const CopiedFile&)> link) {
  constexpr Duration kPollInterval = 5ms;  // The first name may belong to another thread.
  const Attributes& attributes = source.attributes;
  if (attributes.link_count <= 1) co_return (co_await copy()).map(&CopiedFile::action);
  const SourceKey key{source.file_system_id, attributes.file_id, attributes.size,
                      attributes.modification_time};
  std::optional<CopiedFile> first_copy;
  const auto try_claim = [&] {
    const std::scoped_lock lock(mutex_);
    const auto [entry, is_first] = linked_files_.try_emplace(key, LinkedFile{attributes.link_count - 1});
    first_copy = entry->second.copy;
    if (first_copy && --entry->second.remaining_name_count == 0) linked_files_.erase(entry);
    return is_first || first_copy;
  };
  while (!try_claim()) co_await scheduler.Sleep(kPollInterval);
  if (first_copy) co_return co_await link(*first_copy);
  const Result<CopiedFile> copied = co_await copy();
  const std::scoped_lock lock(mutex_);
  if (copied) {
    linked_files_.at(key).copy = *copied;
  } else {
    linked_files_.erase(key);
  }
  co_return copied.map(&CopiedFile::action);
}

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
  if (IsStopped())
    return MakeError(stop_code_.load(), "the copy has stopped; run the same command to resume it");
  if (failure_count_ == 0) return {};
  return MakeError(EIO, "the copy is incomplete; errors above: {}", failure_count_.load());
}

}  // namespace mendfs
