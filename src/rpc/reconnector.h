// Tries new connections beside a silent one, because TCP's retransmission backoff outlasts a short outage.
#pragma once

#include <memory>

#include "base/network.h"
#include "base/scheduler.h"

namespace mendfs {

class Channel;

// A host that is merely slow or frozen still acknowledges packets, and gets one attempt at most.
class Reconnector final : public ConnectionHandler {
 public:
  Reconnector(Channel& channel, Scheduler& scheduler) : channel_(channel), scheduler_(scheduler) {}

  // To be called repeatedly while a reply is due on `connection`. Calls Channel::ReplaceConnection once a
  // new connection has answered a ping.
  void Check(const Connection& connection, Duration silence);
  // The connection has answered or closed.
  void Reset();

  // A connection is replaced or closed because the server's host acknowledges, but nothing answers.
  void RecordSilentConnection();
  // Multiplies the limits on silence after that, unless the set needs this server. A server that is busy with
  // the handshakes of all its clients would otherwise cause as many new ones.
  int GetBackoffFactor() const;

 private:
  void HandleMessage(Buffer message) override;
  void HandleClose(const Error& error) override;

  void StartAttempt();

  Channel& channel_;
  Scheduler& scheduler_;
  TimePoint next_check_time_ = TimePoint::min();
  // Of the attempt, or else of the silent connection, at the previous check.
  std::optional<uint64_t> transferred_bytes_;
  std::unique_ptr<Connection> attempt_;
  int backoff_factor_ = 1;
  TimePoint backoff_expiry_ = TimePoint::min();
};

}  // namespace mendfs
