#include "tools/cli/archive/hard_links.h"

namespace mendfs {

std::shared_ptr<HardLinks::LinkedFile> HardLinks::CountName(const FileMetadata& source) {
  const Attributes& attributes = source.attributes;
  const SourceKey key{
      {source.file_system_id, attributes.file_id}, attributes.size, attributes.modification_time};
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<LinkedFile>& entry = linked_files_[key];
  if (entry == nullptr) entry = std::make_shared<LinkedFile>(attributes.link_count);
  std::shared_ptr<LinkedFile> file = entry;
  if (--file->remaining_name_count == 0) linked_files_.erase(key);
  return file;
}

Task<std::optional<CopiedFile>> HardLinks::WaitForTurn(Scheduler& scheduler, LinkedFile& file,
                                                       size_t copy_index) {
  constexpr Duration kPollInterval = 5ms;  // The turn may belong to another thread.
  std::optional<CopiedFile> copy;
  const auto try_start = [&] {
    const std::scoped_lock lock(mutex_);
    if (copy_index == file.copies.size()) return !std::exchange(file.is_being_copied, true);
    if (file.running_link_count > 0 && file.linking_thread != &scheduler) return false;
    file.linking_thread = &scheduler;
    ++file.running_link_count;
    copy = file.copies[copy_index];
    return true;
  };
  while (!try_start()) co_await scheduler.Sleep(kPollInterval);
  co_return copy;
}

Task<Result<CopyAction>> HardLinks::CopyOrLink(Scheduler& scheduler, const FileMetadata& source,
                                               CopyFunction copy, LinkFunction link) {
  if (source.attributes.link_count <= 1) co_return (co_await copy()).map(&CopiedFile::action);
  const std::shared_ptr<LinkedFile> file = CountName(source);
  for (size_t copy_index = 0;; ++copy_index) {
    const std::optional<CopiedFile> earlier_copy = co_await WaitForTurn(scheduler, *file, copy_index);
    if (!earlier_copy) break;
    const Result<CopyAction> action = co_await link(*earlier_copy);
    const std::scoped_lock lock(mutex_);
    --file->running_link_count;
    if (!HasErrorCode(action, EXDEV)) co_return action;
  }
  const Result<CopiedFile> copied = co_await copy();
  const std::scoped_lock lock(mutex_);
  file->is_being_copied = false;
  if (copied) file->copies.push_back(*copied);
  co_return copied.map(&CopiedFile::action);
}

CopyAction HardLinks::ChooseAction(const FileMetadata& source, const std::optional<FileMetadata>& destination,
                                   const Credentials& credentials) {
  const CopyAction action = ChooseCopyAction(source, destination, credentials);
  if (action == CopyAction::kCopy || !destination || destination->attributes.link_count <= 1) return action;
  const FileKey source_key{source.file_system_id, source.attributes.file_id};
  const FileKey destination_key{destination->file_system_id, destination->attributes.file_id};
  const std::scoped_lock lock(mutex_);
  const FileKey& first_source =
      sources_of_destinations_.try_emplace(destination_key, source_key).first->second;
  return first_source == source_key ? action : CopyAction::kCopy;
}

}  // namespace mendfs
