// Tries new connections beside a silent one, because TCP's retransmission backoff outlasts a short outage.
#pragma once

#include <memory>

#include "base/network.h"
#include "base/scheduler.h"

namespace mendfs {

class Channel;

// A host that is merely slow or frozen still acknowledges packets, and gets one attempt at most.
class Reconnector {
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
  struct Attempt final : ConnectionHandler {
    explicit Attempt(Channel& channel) : channel(channel) {}

    void HandleMessage(Buffer message) override;
    void HandleClose(const Error& error) override;

    Channel& channel;
    std::unique_ptr<Connection> connection;
    uint64_t transferred_bytes = 0;  // At the previous check.
  };

  // Returns true if it has advanced, and thereby shows that the path to the server is only slow.
  bool CheckOldestAttempt(const Connection& connection);
  void StartAttempt();

  Channel& channel_;
  Scheduler& scheduler_;
  TimePoint next_check_time_ = TimePoint::min();
  TimePoint next_oldest_check_time_ = TimePoint::min();
  std::optional<uint64_t> transferred_bytes_;  // Of the silent connection, at the previous check.
  Attempt attempt_{channel_};
  // Stays open beside its successors, none of which lasts for the round trip of a long queue.
  Attempt oldest_attempt_{channel_};
  int backoff_factor_ = 1;
  TimePoint backoff_expiry_ = TimePoint::min();
};

}  // namespace mendfs
