// A client's connection to one replica: it connects on demand and tracks whether the replica answers.
#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>

#include "base/network.h"
#include "base/scheduler.h"
#include "rpc/envelope.h"

namespace mendfs {

class ReplicaSet;

class Channel final : public ConnectionHandler {
 public:
  Channel(ReplicaSet& set, size_t replica_index, std::string address);

  // Returns false if the replica cannot take a request now. Never blocks, and keeps the queue bounded.
  bool Send(const Fragments& request);
  // Sends the request within Timing::third_replica_delay, and before any later one. Its reply is ignored.
  void SendLater(Fragments request);
  // Best effort: sends only on an existing connection.
  void SendOneWay(const Request& request);
  // Pings the replica if it is silent or failing, and replaces a connection that has been silent for long.
  void Probe(bool pings_healthy_replica = false);
  void SendPing();
  // Pings the replica, and counts it as silent for `silence`, which another client has observed, until it
  // answers. That can make it unresponsive, but not failing.
  void AdoptSilence(Duration silence);
  void SetAddress(const std::string& address);

  // The replica votes and has answered within about three hedge delays.
  bool IsAnswering() const;
  // Callers should wait for the replica: it answers, and its disk does not lag.
  bool IsResponsive() const;
  // Since when the replica has been unreachable or not voting, if it is.
  std::optional<TimePoint> GetFailureTime() const;
  // For how long a reply has been due.
  Duration GetSilence() const;
  // How long a due reply has recently taken, counted from the previous message.
  Duration GetAverageSilence() const { return average_silence_; }
  bool HasQueueSpace() const;
  bool HasSpace(SpaceNeed need) const { return IsSatisfied(need, free_reserve_percent_); }
  bool IsFull() const { return !HasSpace(SpaceNeed::kData); }
  bool HasReportedCatchingUp() const { return is_catching_up_; }
  // The replica says so, or has only just answered again and may not know yet what it has missed.
  bool IsCatchingUp() const { return is_catching_up_ || scheduler_.GetTime() < recovery_expiry_; }
  bool IsConnected() const { return connection_ != nullptr; }
  const std::string& GetAddress() const { return address_; }
  const Error& GetLastError() const { return last_error_; }

 private:
  void HandleMessage(Buffer message) override;
  void HandleClose(const Error& error) override;

  bool SendNow(const Fragments& request);
  void SendDeferredRequests();
  Task<> SendDeferredRequestsAfterDelay();
  bool Transmit(const Fragments& request);
  void RecordStatus(Status status);

  ReplicaSet& set_;
  Scheduler& scheduler_;
  size_t replica_index_;
  std::string address_;
  size_t outstanding_count_ = 0;
  bool is_ping_outstanding_ = false;
  bool is_silent_ = false;  // It has been found unresponsive since its latest message.
  uint8_t free_reserve_percent_ = 100;
  bool is_catching_up_ = false;
  TimePoint silence_start_;
  TimePoint recovery_expiry_ = TimePoint::min();
  Duration average_silence_{};
  TimePoint next_ping_time_ = TimePoint::min();
  TimePoint next_connect_time_ = TimePoint::min();
  Duration connect_backoff_{};
  std::optional<TimePoint> failure_time_;
  Error last_error_;
  std::vector<Fragments> deferred_requests_;
  std::unique_ptr<Connection> connection_;
  TaskScope deferral_timer_;
};

}  // namespace mendfs
