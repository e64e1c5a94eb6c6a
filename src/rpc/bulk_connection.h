// A client's second connection to a replica, for large requests and replies. It bounds the bytes in flight,
// and judges the connection by its progress. See journal/flow-control.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>

#include "base/network.h"
#include "base/scheduler.h"
#include "cluster/timing.h"
#include "rpc/delivery_estimator.h"
#include "rpc/traffic_class.h"

namespace mendfs {

class Channel;

enum class DisconnectType : uint8_t {
  kControl,
  kBulk,
  kStalledLargePackets,  // The next bulk connection uses small packets.
  kStalledSmallPackets,
};

// Increases with each request of a connection.
using TransferNumber = uint64_t;

class BulkConnection final : public ConnectionHandler {
 public:
  BulkConnection(Channel& channel, Scheduler& scheduler, const Timing& timing)
      : channel_(channel), scheduler_(scheduler), timing_(timing), estimator_(timing.bulk_queue_delay) {}

  // Sends the request as soon as the window has room. Returns nothing just after a connection has failed.
  std::optional<TransferNumber> Enqueue(const OutgoingRequest& request);
  // Nobody waits for the reply. The request is still sent, unless the connection falls far behind.
  void Detach(TransferNumber number);
  // Withdraws a waiting request, and tells the server about a cancellable one that has been sent.
  void Cancel(TransferNumber number);
  // Samples the progress of the connection. Returns true if a reply is due and no bytes have moved.
  bool Poll();
  // Fails all requests, unless the link is congested or bytes have moved within Timing::reconnect_interval.
  void CloseIfStalled();
  // Fails all requests.
  void Close(DisconnectType type = DisconnectType::kBulk);
  // Applies to the next request that finds the connection idle. A stall sets it, and the idle timeout clears
  // it.
  void SetNeedsSmallPackets(bool needs_small_packets) { needs_small_packets_ = needs_small_packets; }
  // Whether a new request would travel in small packets.
  bool UsesSmallPackets() const { return sent_.empty() ? needs_small_packets_ : has_small_packets_; }

  bool HasRequestWithOrderKey(uint64_t order_key) const { return order_key_counts_.contains(order_key); }
  // A request above kMaxControlCostBytes has been sent and not answered.
  bool HasLargeTransfer() const;
  // No later request has been answered, so the progress of the connection is progress of this one.
  bool IsInTransit(TransferNumber number) const { return number > last_answered_number_; }
  // When bytes other than those of a ping last moved.
  TimePoint GetProgressTime() const { return progress_time_; }
  // For how long no request has been answered. REQUIRES: one is pending.
  Duration GetReplyGap() const { return scheduler_.GetTime() - std::max(reply_time_, busy_time_); }
  size_t GetPendingBytes() const { return waiting_bytes_ + sent_bytes_; }
  size_t GetWindowBytes() const { return estimator_.GetWindowBytes(scheduler_.GetTime()); }
  // How long a new request would probably take.
  Duration EstimateLatency(size_t cost_bytes) const;
  // When a connection was last closed because it stalled while the replica answered small requests.
  TimePoint GetStallTime() const { return stall_time_; }

 private:
  struct Transfer {
    TransferNumber number = 0;
    OutgoingRequest request;
    TimePoint enqueue_time;
    std::optional<TimePoint> detach_time;
  };
  using TransferQueue = std::deque<Transfer>;

  void HandleMessage(Buffer message) override;
  void HandleClose(const Error& error) override;

  static TransferQueue::iterator FindTransfer(TransferQueue& queue, TransferNumber number);
  void SendWaitingRequests();
  void EraseWaitingRequest(const TransferQueue::iterator& transfer);
  void ForgetOrderKey(const Transfer& transfer);
  void FinishTransfer(RequestId id, Status status);
  Task<> MonitorConnection();
  TimePoint GetSilenceStart() const { return std::max(progress_time_, busy_time_); }
  void DetectCongestion();
  bool IsStalled() const;
  void CloseAfterStall();

  Channel& channel_;
  Scheduler& scheduler_;
  const Timing& timing_;
  DeliveryEstimator estimator_;
  TransferQueue waiting_;
  TransferQueue sent_;
  size_t waiting_bytes_ = 0;
  size_t detached_bytes_ = 0;  // Of waiting_bytes_.
  size_t sent_bytes_ = 0;
  absl::flat_hash_map<uint64_t, size_t> order_key_counts_;
  TransferNumber last_number_ = 0;
  TransferNumber last_answered_number_ = 0;
  ConnectionProgress progress_;
  size_t incomplete_reply_bytes_ = 0;  // At the latest sample.
  TimePoint progress_time_ = TimePoint::min();
  TimePoint slow_progress_time_ = TimePoint::min();  // The first progress in the latest long GetReplyGap.
  TimePoint reply_time_ = TimePoint::min();
  TimePoint busy_time_;  // When the connection last ceased to be idle.
  TimePoint next_poll_time_ = TimePoint::min();
  TimePoint ping_reply_time_ = TimePoint::min();
  bool is_ping_outstanding_ = false;
  TimePoint next_connect_time_ = TimePoint::min();
  TimePoint stall_time_ = TimePoint::min();
  bool needs_small_packets_ = false;
  bool has_small_packets_ = false;  // Of connection_.
  std::unique_ptr<Connection> connection_;
  Signal became_busy_{scheduler_};
  TaskScope monitor_;
};

}  // namespace mendfs
