#include "fuse/caller/size_history.h"

#include <algorithm>
#include <utility>

namespace mendfs::fuse {
namespace {

// Further entries are joined, which adds the sizes between them.
constexpr size_t kMaxSizeEntryCount = 32;

}  // namespace

bool SizeHistory::Contains(uint64_t size, uint64_t handle) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.min_size <= size && size <= entry.max_size && handle < entry.end_handle;
  });
}

bool SizeHistory::IsAtMost(uint64_t size) const {
  return std::ranges::all_of(entries_, [&](const Entry& entry) { return entry.max_size <= size; });
}

void SizeHistory::AddRange(uint64_t min_size, uint64_t max_size) { AddEntry({min_size, max_size}); }

// The kernel applies a reply before a change that has ended after the request, or else discards it.
void SizeHistory::AddReply(uint64_t size, TimePoint request_time) {
  if (request_time < truncation_time_) return;
  if (request_time < extension_time_) size = std::max(size, extended_size_);
  AddRange(size, size);
}

void SizeHistory::AddRaise(uint64_t size) {
  if (size > GetMinSize()) AddRange(size, size);
}

void SizeHistory::RecordWrite(uint64_t end_offset, TimePoint now) {
  if (end_offset <= GetMinSize()) return;
  extended_size_ = end_offset;
  extension_time_ = now;
  for (const Entry& entry : std::exchange(entries_, {}))
    AddEntry({std::max(entry.min_size, end_offset), std::max(entry.max_size, end_offset), entry.end_handle});
}

void SizeHistory::RecordTruncation(uint64_t size, TimePoint now) {
  entries_ = {{size, size}};
  truncation_time_ = now;
}

void SizeHistory::Restrict(uint64_t min_size, uint64_t max_size, uint64_t first_handle) {
  for (const Entry& entry : std::exchange(entries_, {})) {
    const Entry inner{std::max(entry.min_size, min_size), std::min(entry.max_size, max_size),
                      entry.end_handle};
    if (inner != entry) AddEntry({entry.min_size, entry.max_size, std::min(entry.end_handle, first_handle)});
    AddEntry(inner);
  }
}

void SizeHistory::AddEntry(const Entry& entry) {
  if (entry.min_size > entry.max_size || entry.end_handle == 0 || std::ranges::count(entries_, entry) > 0)
    return;
  if (entries_.size() == kMaxSizeEntryCount) {
    const Entry oldest = entries_.front();
    Entry& next = *entries_.erase(entries_.begin());
    next = {std::min(oldest.min_size, next.min_size), std::max(oldest.max_size, next.max_size),
            std::max(oldest.end_handle, next.end_handle)};
  }
  entries_.push_back(entry);
}

uint64_t SizeHistory::GetMinSize() const {
  return entries_.empty() ? 0 : std::ranges::min(entries_, {}, &Entry::min_size).min_size;
}

}  // namespace mendfs::fuse
