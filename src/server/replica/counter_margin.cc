#include "server/replica/counter_margin.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/value_rules.h"

namespace mendfs {
namespace {

// Each margin is far above the use of a day at full load, and far below the counter's range.
constexpr uint64_t kAllocatorMargin = uint64_t{1} << 16U;
constexpr uint64_t kMoveSequenceMargin = uint64_t{1} << 40U;

}  // namespace

bool IsCounterKey(const Key& key) { return GetKind(key) == KeyKind::kAllocator || key == MakeMoveLockKey(); }

std::vector<Key> ListCounterKeys(absl::FunctionRef<bool(Slot)> is_included) {
  std::vector<Key> keys = {MakeMoveLockKey()};
  for (size_t slot = 0; slot < kAllocatorCount; ++slot)
    keys.push_back(MakeAllocatorKey(static_cast<Slot>(slot)));
  std::erase_if(keys, [&](const Key& key) { return !is_included(GetSlot(key)); });
  return keys;
}

Value AddCounterMargin(Scheduler& scheduler, const Key& key, const Record& record) {
  Value value = record.version.HasRecord() ? Decode<Value>(record.value).value_or(Value{}) : Value{};
  AddCounterMargin(scheduler, key, value.GetOrCreate<Counter>());
  return value;
}

void AddCounterMargin(Scheduler& scheduler, const Key& key, Counter& counter) {
  uint64_t& count = counter.count;
  // The variable parts separate two restorations of one backup.
  if (GetKind(key) == KeyKind::kAllocator) {
    const uint64_t margin = kAllocatorMargin + scheduler.DrawRandom() % kAllocatorMargin;
    count = std::min(count, kMaxIdBlockCount - margin) + margin;
  } else {
    const uint64_t wall_time = std::max<WallTime>(scheduler.GetWallTime(), 0);
    count = std::max(count + kMoveSequenceMargin, wall_time);
  }
}

}  // namespace mendfs
