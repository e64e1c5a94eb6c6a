#include "fuse/page_cache/deadline_table.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <utility>

#include "client/data/page_leases.h"

namespace mendfs::fuse {

struct DeadlineTable::SharedState {
  struct Entry {
    std::atomic<uint64_t> node_id;
    std::atomic<uint64_t> end_offset;
    std::atomic<TimePoint> deadline;
  };
  static_assert(std::atomic<TimePoint>::is_always_lock_free);

  std::span<Entry> GetUsedEntries() { return std::span(entries).first(used_count); }

  std::atomic<TimePoint> completed_time;
  std::atomic<size_t> used_count;
  // A file can have several nodes.
  std::array<Entry, 4 * PageLeases::kMaxLeaseCount> entries;
};

Result<std::unique_ptr<DeadlineTable>> DeadlineTable::Create() {
  void* memory =
      mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED)
    return MakeError(errno, "cannot map {} bytes of shared memory", sizeof(SharedState));
  return std::unique_ptr<DeadlineTable>(new DeadlineTable(*new (memory) SharedState));
}

DeadlineTable::~DeadlineTable() { munmap(&shared_, sizeof(SharedState)); }

std::optional<size_t> DeadlineTable::AllocateEntry() {
  if (free_indexes_.empty()) {
    if (shared_.used_count == shared_.entries.size()) return std::nullopt;
    shared_.entries[shared_.used_count].deadline = kNoDeadline;
    return shared_.used_count++;
  }
  const size_t index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void DeadlineTable::SetDeadline(size_t index, NodeEnd node, TimePoint deadline) {
  SharedState::Entry& entry = shared_.entries[index];
  entry.node_id = node.node_id;
  entry.end_offset = node.end_offset;
  entry.deadline = deadline;
}

void DeadlineTable::FreeEntry(size_t index) {
  shared_.entries[index].deadline = kNoDeadline;
  free_indexes_.push_back(index);
}

TimePoint DeadlineTable::GetCompletedTime() const { return shared_.completed_time; }

void DeadlineTable::SetCompletedTime(TimePoint time) { shared_.completed_time = time; }

size_t DeadlineTable::CountDeadlines() const {
  return std::ranges::count_if(shared_.GetUsedEntries(), [](const SharedState::Entry& entry) {
    return entry.deadline.load() != kNoDeadline;
  });
}

std::vector<NodeEnd> DeadlineTable::TakeDeadlines(TimePoint time) {
  std::vector<std::pair<TimePoint, NodeEnd>> taken;
  for (SharedState::Entry& entry : shared_.GetUsedEntries()) {
    for (TimePoint deadline = entry.deadline; deadline != kNoDeadline && deadline <= time;) {
      if (!entry.deadline.compare_exchange_strong(deadline, kNoDeadline)) continue;
      // The entry has another node by now only if the previous one has no pages.
      taken.push_back({deadline, {entry.node_id, entry.end_offset}});
      break;
    }
  }
  std::ranges::sort(taken, {}, [](const auto& each) { return each.first; });
  std::vector<NodeEnd> nodes(taken.size());
  std::ranges::transform(taken, nodes.begin(), [](const auto& each) { return each.second; });
  return nodes;
}

}  // namespace mendfs::fuse
