// The timing of a storage device: one queue, which serves accesses in the order of their arrival.
#pragma once

#include <cstdint>
#include <vector>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

struct DeviceSpeed {
  uint64_t bytes_per_second = 0;  // Zero means that accesses take no time and do not queue.
  // Of an access that does not continue the previous one. A sync takes half of it, for the rotation.
  Duration seek_time{};
};

inline constexpr DeviceSpeed kHardDiskSpeed{.bytes_per_second = 160'000'000, .seek_time = 8ms};
inline constexpr DeviceSpeed kSolidStateSpeed{.bytes_per_second = 1'000'000'000, .seek_time = 20us};

struct DeviceAccess {
  enum class Type : uint8_t { kRead, kWrite, kSync };

  Type type = Type::kRead;
  uint64_t file_number = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct DeviceStatistics {
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t seek_count = 0;
};

class SimulatedDevice {
 public:
  // Queues each access once the previous one has completed, as a blocking thread does.
  Task<> Serve(Scheduler& scheduler, DeviceSpeed speed, std::vector<DeviceAccess> accesses);
  // For a new process, whose clock may differ.
  void ClearQueue() { idle_time_ = TimePoint::min(); }
  const DeviceStatistics& GetStatistics() const { return statistics_; }

 private:
  // Returns the duration of the access.
  Duration MoveHead(DeviceSpeed speed, const DeviceAccess& access);

  TimePoint idle_time_ = TimePoint::min();  // When the queue runs empty.
  uint64_t head_file_number_ = 0;
  uint64_t head_offset_ = 0;
  DeviceStatistics statistics_;
};

}  // namespace mendfs
