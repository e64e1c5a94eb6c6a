#include "support/simulated_device.h"

#include <algorithm>

namespace mendfs {

Task<> SimulatedDevice::Serve(Scheduler& scheduler, DeviceSpeed speed, std::vector<DeviceAccess> accesses) {
  if (speed.bytes_per_second == 0) co_return;
  for (const DeviceAccess& access : accesses) {
    idle_time_ = std::max(idle_time_, scheduler.GetTime()) + MoveHead(speed, access);
    co_await scheduler.SleepUntil(idle_time_);
  }
}

Duration SimulatedDevice::MoveHead(DeviceSpeed speed, const DeviceAccess& access) {
  if (access.type == DeviceAccess::Type::kSync) return speed.seek_time / 2;
  const auto get_transfer_time = [&](uint64_t size) { return Duration(1s) * size / speed.bytes_per_second; };
  // The head passes over a short gap instead of seeking.
  const bool is_ahead = access.file_number == head_file_number_ && access.offset >= head_offset_;
  const Duration gap_time =
      is_ahead ? Duration(get_transfer_time(access.offset - head_offset_)) : Duration::max();
  if (gap_time > speed.seek_time) ++statistics_.seek_count;
  (access.type == DeviceAccess::Type::kRead ? statistics_.read_bytes : statistics_.written_bytes) +=
      access.size;
  head_file_number_ = access.file_number;
  head_offset_ = access.offset + access.size;
  return std::min(gap_time, speed.seek_time) + get_transfer_time(access.size);
}

}  // namespace mendfs
