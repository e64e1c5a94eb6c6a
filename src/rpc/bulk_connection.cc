#include "rpc/bulk_connection.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "rpc/channel.h"
#include "rpc/cluster_client.h"

namespace mendfs {
namespace {

// A replica that lags by more than this, or than Timing::round_timeout, gets the rest from its peers.
constexpr size_t kMaxDetachedBytes = size_t{32} << 20U;
// Between two samples. A ping and its reply are smaller.
constexpr uint64_t kMinProgressBytes = 512;
// The handshake of a connection transfers less.
constexpr uint64_t kMaxSetupBytes = 1024;
constexpr int kChecksPerStallTimeout = 8;

}  // namespace

std::optional<TransferNumber> BulkConnection::Enqueue(const OutgoingRequest& request) {
  const TimePoint now = scheduler_.GetTime();
  if (connection_ == nullptr || has_small_packets_ != UsesSmallPackets()) {
    if (now < next_connect_time_) return std::nullopt;
    has_small_packets_ = needs_small_packets_;
    connection_ = has_small_packets_ ? channel_.OpenReplacement(*this) : channel_.OpenConnection(*this);
    is_ping_outstanding_ = false;
    progress_ = {};
    incomplete_reply_bytes_ = 0;
  }
  const bool was_idle = sent_.empty();
  if (was_idle) {
    busy_time_ = now;
    if (!has_small_packets_) channel_.ForgetOldCongestion();
    // The next sample must not take the bytes of earlier requests for progress.
    if (progress_time_ < now - timing_.hedge_delay) progress_ = connection_->GetProgress();
  }
  TrafficClass& traffic_class = waiting_.emplace_back(++last_number_, request, now).request.traffic_class;
  if (!traffic_class.holds_window) traffic_class.cost_bytes = 0;
  waiting_bytes_ += traffic_class.cost_bytes;
  if (const auto order_key = traffic_class.order_key) ++order_key_counts_[*order_key];
  SendWaitingRequests();
  if (was_idle) became_busy_.NotifyAll();
  if (monitor_.IsEmpty()) monitor_.Spawn(MonitorConnection());
  return last_number_;
}

BulkConnection::TransferQueue::iterator BulkConnection::FindTransfer(TransferQueue& queue,
                                                                     TransferNumber number) {
  const auto transfer = std::ranges::lower_bound(queue, number, {}, &Transfer::number);
  return transfer != queue.end() && transfer->number == number ? transfer : queue.end();
}

void BulkConnection::Detach(TransferNumber number) {
  const auto transfer = FindTransfer(waiting_, number);
  if (transfer == waiting_.end()) return;
  transfer->detach_time = scheduler_.GetTime();
  detached_bytes_ += transfer->request.traffic_class.cost_bytes;
  if (detached_bytes_ <= kMaxDetachedBytes) return;
  CountBranch("request to a lagging replica dropped");
  EraseWaitingRequest(transfer);
}

void BulkConnection::Cancel(TransferNumber number) {
  if (const auto waiting = FindTransfer(waiting_, number); waiting != waiting_.end()) {
    CountBranch("waiting request withdrawn");
    EraseWaitingRequest(waiting);
    SendWaitingRequests();
  } else if (const auto sent = FindTransfer(sent_, number);
             sent != sent_.end() && sent->request.traffic_class.is_cancellable) {
    // The request stays in the window until the server has answered, and so cannot pile up there.
    connection_->Send(EncodeRequest(kUnsolicitedId, CancelRequest{sent->request.id}));
  }
}

void BulkConnection::SendWaitingRequests() {
  const TimePoint now = scheduler_.GetTime();
  const size_t window_bytes = LimitWindowBytes(GetWindowBytes());
  while (!waiting_.empty()) {
    Transfer& transfer = waiting_.front();
    const size_t cost_bytes = transfer.request.traffic_class.cost_bytes;
    if (transfer.detach_time && now - *transfer.detach_time > timing_.round_timeout) {
      CountBranch("request to a lagging replica dropped");
      EraseWaitingRequest(waiting_.begin());
      continue;
    }
    if (sent_bytes_ > 0 && sent_bytes_ + cost_bytes > window_bytes) return;
    connection_->Send(std::exchange(transfer.request.message, {}));
    waiting_bytes_ -= cost_bytes;
    if (transfer.detach_time) detached_bytes_ -= cost_bytes;
    sent_bytes_ += cost_bytes;
    sent_.push_back(std::move(transfer));
    waiting_.pop_front();
  }
}

void BulkConnection::EraseWaitingRequest(const TransferQueue::iterator& transfer) {
  const size_t cost_bytes = transfer->request.traffic_class.cost_bytes;
  waiting_bytes_ -= cost_bytes;
  if (transfer->detach_time) detached_bytes_ -= cost_bytes;
  ForgetOrderKey(*transfer);
  waiting_.erase(transfer);
}

void BulkConnection::ForgetOrderKey(const Transfer& transfer) {
  const std::optional<uint64_t> order_key = transfer.request.traffic_class.order_key;
  if (order_key && --order_key_counts_[*order_key] == 0) order_key_counts_.erase(*order_key);
}

bool BulkConnection::HasLargeTransfer() const {
  return std::ranges::any_of(sent_, [](const Transfer& transfer) {
    return transfer.request.traffic_class.cost_bytes > kMaxControlCostBytes;
  });
}

Duration BulkConnection::EstimateLatency(size_t cost_bytes) const {
  const Duration oldest_age = sent_.empty() ? Duration() : scheduler_.GetTime() - sent_.front().enqueue_time;
  return std::max(estimator_.EstimateLatency(cost_bytes), oldest_age);
}

bool BulkConnection::Poll() {
  if (sent_.empty()) return false;
  const TimePoint now = scheduler_.GetTime();
  if (now < std::max(next_poll_time_, GetSilenceStart() + timing_.hedge_delay)) return false;
  next_poll_time_ = now + timing_.hedge_delay;
  const ConnectionProgress previous = std::exchange(progress_, connection_->GetProgress());
  // The notices of a server that waits for memory to receive a request count as bytes of its next reply.
  const size_t reply_bytes = progress_.is_established ? connection_->GetIncompleteMessageBytes() : 0;
  if (std::exchange(incomplete_reply_bytes_, reply_bytes) < reply_bytes ||
      progress_.transferred_bytes >= previous.transferred_bytes + kMinProgressBytes) {
    DetectCongestion();
    progress_time_ = now;
    return false;
  }
  // The reply to a ping tells a slow disk from a stalled connection.
  const Duration silence = now - std::max(GetSilenceStart(), ping_reply_time_);
  if (silence >= timing_.bulk_stall_timeout / 4 && !std::exchange(is_ping_outstanding_, true))
    connection_->Send(EncodeRequest(kPingId, PingRequest{}));
  return true;
}

// After an outage or a pause the gap is long too, but the reply then follows the first progress at once.
void BulkConnection::DetectCongestion() {
  if (GetReplyGap() < timing_.reconnect_interval) return;
  const TimePoint now = scheduler_.GetTime();
  if (slow_progress_time_ <= std::max(reply_time_, busy_time_)) slow_progress_time_ = now;
  if (now - slow_progress_time_ >= timing_.reconnect_interval) channel_.RecordCongestion(GetSilenceStart());
}

bool BulkConnection::IsStalled() const {
  const TimePoint now = scheduler_.GetTime();
  const Duration timeout = timing_.bulk_stall_timeout;
  // A server admits only a few handshakes at a time.
  const bool waits_for_handshake = !progress_.is_established && !progress_.awaits_acknowledgment;
  return is_ping_outstanding_ && !progress_.awaits_this_process && !waits_for_handshake &&
         !channel_.IsCongested() && now - std::max(GetSilenceStart(), ping_reply_time_) >= timeout &&
         channel_.GetLastReplyTime() > now - timeout / 2;
}

Task<> BulkConnection::MonitorConnection() {
  bool was_stalled = false;
  while (connection_ != nullptr) {
    if (sent_.empty()) {
      const bool is_notified = co_await became_busy_.Wait(scheduler_.GetTime() + timing_.bulk_idle_timeout);
      if (is_notified || !sent_.empty()) continue;
      needs_small_packets_ = false;
      Close();
      continue;
    }
    co_await scheduler_.Sleep(timing_.bulk_stall_timeout / kChecksPerStallTimeout);
    channel_.Probe();
    // After a pause of either process, the control connection may merely have been served first.
    const bool is_stalled = !sent_.empty() && IsStalled();
    if (std::exchange(was_stalled, is_stalled) && is_stalled) CloseAfterStall();
  }
}

void BulkConnection::CloseAfterStall() {
  CountBranch("stalled bulk connection closed");
  needs_small_packets_ = true;
  if (channel_.ResumeCongestion() && has_small_packets_) {
    Close();
    return;
  }
  stall_time_ = scheduler_.GetTime();
  Close(has_small_packets_ ? DisconnectType::kStalledSmallPackets : DisconnectType::kStalledLargePackets);
}

void BulkConnection::CloseIfStalled() {
  if (connection_ == nullptr) return;
  Poll();
  if (channel_.IsCongested() || progress_time_ > scheduler_.GetTime() - timing_.reconnect_interval) return;
  // A path that passes the handshake and nothing after it has no outage. It may block each control connection
  // too, before MonitorConnection can detect the stall.
  if (!sent_.empty() && progress_.is_established && progress_.awaits_acknowledgment &&
      progress_.transferred_bytes < kMaxSetupBytes) {
    CloseAfterStall();
  } else {
    Close();
  }
}

void BulkConnection::Close(DisconnectType type) {
  connection_.reset();
  is_ping_outstanding_ = false;
  sent_.clear();
  waiting_.clear();
  order_key_counts_.clear();
  waiting_bytes_ = detached_bytes_ = sent_bytes_ = 0;
  channel_.HandleBulkClose(type);
}

void BulkConnection::HandleClose(const Error& error) {
  channel_.RecordCloseCause(error);
  if (!sent_.empty()) {
    next_connect_time_ = scheduler_.GetTime() + timing_.hedge_delay;
    channel_.SendPing();  // The control connection decides whether the replica is failing.
  }
  Close();
}

void BulkConnection::HandleMessage(Buffer message) {
  incomplete_reply_bytes_ = 0;
  Decoder decoder = OpenMessage(message);
  const Result<ReplyHeader> header = DecodeReplyHeader(decoder, channel_.set_.GetCluster().network);
  if (!header) {
    HandleClose(header.error());
    return;
  }
  if (header->id == kPingId) {
    is_ping_outstanding_ = false;
    ping_reply_time_ = scheduler_.GetTime();
    return;
  }
  FinishTransfer(header->id, header->status);
  channel_.HandleBulkReply(*header, decoder);
}

void BulkConnection::FinishTransfer(RequestId id, Status status) {
  const auto transfer = std::ranges::find(sent_, id, [](const Transfer& each) { return each.request.id; });
  if (transfer == sent_.end()) return;
  const TimePoint now = scheduler_.GetTime();
  const size_t cost_bytes = transfer->request.traffic_class.cost_bytes;
  if (status == Status::kOk && cost_bytes > kMaxSinglePacketBytes)
    estimator_.RecordDelivery(cost_bytes, now - transfer->enqueue_time, now);
  if (!has_small_packets_ && GetReplyGap() < timing_.reconnect_interval) channel_.ForgetOldCongestion();
  reply_time_ = progress_time_ = now;
  last_answered_number_ = std::max(last_answered_number_, transfer->number);
  sent_bytes_ -= cost_bytes;
  ForgetOrderKey(*transfer);
  sent_.erase(transfer);
  SendWaitingRequests();
}

}  // namespace mendfs
