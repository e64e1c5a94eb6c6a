#include "server/replica/incomplete_files.h"

namespace mendfs {
namespace {

constexpr size_t kMaxFileCount = 65'536;

}  // namespace

void IncompleteFiles::HandleMark(const Key& key, uint64_t file_bytes, uint64_t previous_bytes,
                                 bool may_lack_blobs) {
  std::optional<File> file = previous_bytes == 0 ? File{} : Extract(key);
  if (!file) return;
  file->file_bytes = file_bytes;
  if (may_lack_blobs) {
    file->mark_time = scheduler_.GetTime();
    file->complete_time = file->complete_time.value_or(file->mark_time);
  }
  Insert(key, *file);
}

void IncompleteFiles::HandleCompleteAudit(const Key& key, uint64_t file_bytes, TimePoint start_time) {
  // An untracked file may have been marked during the audit.
  File file = Extract(key).value_or(File{file_bytes, start_time, scheduler_.GetTime()});
  if (file.mark_time < start_time) {
    file.complete_time.reset();
  } else if (file.complete_time) {
    file.complete_time = std::max(*file.complete_time, start_time);
  }
  Insert(key, file);
}

void IncompleteFiles::Erase(const Key& key) { Extract(key); }

bool IncompleteFiles::IsComplete(const Key& key) const {
  const auto file = files_.find(key);
  return file != files_.end() && !file->second.complete_time;
}

std::optional<Duration> IncompleteFiles::GetAge(uint64_t table_bytes) const {
  if (table_bytes != tracked_bytes_) return std::nullopt;
  return complete_times_.empty() ? Duration::zero() : scheduler_.GetTime() - *complete_times_.begin();
}

std::optional<IncompleteFiles::File> IncompleteFiles::Extract(const Key& key) {
  if (files_.empty()) return std::nullopt;
  const auto node = files_.extract(key);
  if (!node) return std::nullopt;
  const File& file = node.mapped();
  tracked_bytes_ -= file.file_bytes;
  if (file.complete_time) complete_times_.erase(complete_times_.find(*file.complete_time));
  return file;
}

// An empty file needs no blob.
void IncompleteFiles::Insert(const Key& key, const File& file) {
  if (file.file_bytes == 0 || files_.size() >= kMaxFileCount) return;
  files_.emplace(key, file);
  tracked_bytes_ += file.file_bytes;
  if (file.complete_time) complete_times_.insert(*file.complete_time);
}

}  // namespace mendfs
