// Decides whether a server is busy, and limits the disk I/O of repair, compaction and scrubbing together.
// See journal/heal-pacing.md.
#pragma once

#include <array>
#include <cstdint>
#include <utility>

#include "base/scheduler.h"
#include "base/task.h"

namespace mendfs {

class BackgroundBudget;

// Counts its bytes as in flight until it is destroyed or overwritten. REQUIRES: the budget outlives it.
class DiskPermit {
 public:
  DiskPermit() = default;
  DiskPermit(DiskPermit&& other) noexcept { *this = std::move(other); }
  DiskPermit& operator=(DiskPermit&& other) noexcept;
  ~DiskPermit() { Release(); }

  void Release();

 private:
  friend class BackgroundBudget;

  BackgroundBudget* budget_ = nullptr;
  uint64_t byte_count_ = 0;
  uint64_t queued_bytes_ = 0;  // In flight at the grant, including `byte_count_`.
  TimePoint grant_time_;
};

// All calls come from the scheduler's thread.
class BackgroundBudget {
 public:
  // A request's sync or read waits for at most this much background I/O on a busy server.
  static constexpr uint64_t kBusyWindowBytes = uint64_t{2} << 20U;
  static constexpr uint64_t kMaxWindowBytes = uint64_t{32} << 20U;

  explicit BackgroundBudget(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Counts a client's read, accept or scan.
  void RecordRequest() {
    if (++request_count_ % kRequestsPerSample == 0) sample_times_ = {sample_times_[1], scheduler_.GetTime()};
  }
  // True while clients send more than about ten requests a second, and for up to 2 s afterwards.
  bool IsBusy() const;

  // The limit of the background bytes in flight. On a server that is not busy, it is what the disk transfers
  // in 50 ms, from kBusyWindowBytes to kMaxWindowBytes.
  uint64_t GetWindowBytes() const { return IsBusy() ? kBusyWindowBytes : idle_window_bytes_; }
  // Waits, in the order of the calls, until `byte_count` fits into the window or nothing is in flight. Hold
  // the permit until the read has returned or the write is durable, and not while waiting for the network.
  // The first waiter gets its permit after a second in any case, so a holder may wait for a waiter.
  Task<DiskPermit> AcquireDisk(uint64_t byte_count);
  uint64_t GetPermitCount() const { return permit_count_; }

  // The overlays are full again before the running checkpoint has ended. Further rows would delay the log.
  void SetCheckpointLate(bool is_late) {
    if (std::exchange(is_checkpoint_late_, is_late) && !is_late) checkpoint_ended_.NotifyAll();
  }
  // A background task calls this between its batches of rows. It waits for a late checkpoint, but at most a
  // second, because that may need the space that the task frees.
  Waiter WaitForLateCheckpoint();

 private:
  friend class DiskPermit;

  static constexpr uint64_t kRequestsPerSample = 16;

  bool HasRoom(uint64_t byte_count) const;
  void ReleasePermit(const DiskPermit& permit);
  void NotifyFirstWaiter();

  class QueueEntry : public AutoUnlinkHook {
   public:
    explicit QueueEntry(BackgroundBudget& budget) : signal(budget.scheduler_), budget_(budget) {
      budget.queue_.push_back(*this);
    }
    ~QueueEntry() {
      unlink();
      budget_.NotifyFirstWaiter();
    }

    Signal signal;

   private:
    BackgroundBudget& budget_;
  };

  Scheduler& scheduler_;
  uint64_t request_count_ = 0;
  std::array<TimePoint, 2> sample_times_{TimePoint::min(), TimePoint::min()};  // The older one first.
  uint64_t idle_window_bytes_ = 2 * kBusyWindowBytes;
  uint64_t in_flight_bytes_ = 0;
  uint64_t permit_count_ = 0;
  IntrusiveList<QueueEntry> queue_;
  bool is_checkpoint_late_ = false;
  Signal checkpoint_ended_{scheduler_};
};

}  // namespace mendfs
