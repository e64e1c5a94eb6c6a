// Ordered connections between simulated hosts, with delays, bandwidths, resets, refusals and partitions.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/network.h"
#include "support/simulation.h"

namespace mendfs {

struct NetworkConditions {
  // A message takes between half of this and all of it.
  Duration delay = 100us;
  // With this probability it takes up to `max_delay` instead, and delays the later ones of its connection.
  double slow_probability = 0;
  Duration max_delay = 10ms;
  // A message resets its connection with this probability.
  double reset_probability = 0;
  // A connection whose peer has lost power or is partitioned away closes after up to this long.
  Duration keepalive_timeout = 1s;
  // If not zero, a lost packet is sent again after this long, and then at doubling intervals, as in TCP.
  Duration retransmit_timeout{};
};

// The link between one host and the network. Connections share each direction equally.
struct HostLink {
  uint64_t send_bytes_per_second = 0;  // Zero is unlimited.
  uint64_t receive_bytes_per_second = 0;
  // A larger packet is lost, in either direction, and holds back the later ones of its connection. A message
  // is one packet, except after Network::ConnectWithSmallPackets.
  size_t max_message_bytes = SIZE_MAX;
  Duration send_delay{};
};

struct SimulatedTraffic {
  uint64_t sent_bytes = 0;  // Those that have reached their receiver.
  uint64_t received_bytes = 0;
  uint64_t opened_connection_count = 0;
};

// The probabilities that one bit is inverted.
struct CorruptionRates {
  double message_probability = 0;
  double payload_probability = 0;  // Of the file bytes, which are a small part of a simulated run's traffic.
};

// Connects the SimulatedNetwork objects of one simulation, and must outlive them.
class NetworkFabric {
 public:
  explicit NetworkFabric(Simulation& simulation) : simulation_(simulation) {}

  // Holds back everything that `source` sends to `destination`. Calls nest.
  void Block(const SimulatedHost& source, const SimulatedHost& destination);
  void Unblock(const SimulatedHost& source, const SimulatedHost& destination);
  // Resets every connection of `host`. Each direction loses a suffix of its messages in flight.
  void ResetConnections(const SimulatedHost& host);
  // The connections of a host without power end silently, and attempts to connect to it time out.
  void SetPowered(const SimulatedHost& host, bool is_powered);
  // Applies to the messages from and to `host`.
  void SetCorruptionRates(const SimulatedHost& host, CorruptionRates rates) {
    corruption_rates_[&host] = rates;
  }
  // New connections to `address` reach the listener of `target_address`.
  void RedirectAddress(const std::string& address, const std::string& target_address) {
    redirections_[address] = target_address;
  }
  // Drops all further packets of the existing connections of `host`, like a firewall that lost its state.
  void ForgetConnections(const SimulatedHost& host);
  HostLink& GetLink(const SimulatedHost& host) { return hosts_[&host].link; }
  const SimulatedTraffic& GetTraffic(const SimulatedHost& host) { return hosts_[&host].traffic; }
  // Those that `host` has opened and not closed.
  size_t CountConnections(const SimulatedHost& host) const;

  NetworkConditions conditions;
  // Optional. Renders a message for the trace.
  std::function<std::string(uint64_t connection_number, const Buffer& message, bool is_from_initiator)>
      format_message;
  // Optional. Receives each delivered message of a connection's initiator.
  std::function<void(const Buffer& message)> observe_request;

 private:
  friend class SimulatedNetwork;
  class Endpoint;
  class EndpointHandle;
  class ListenerHandle;

  struct ListeningSocket {
    SimulatedHost* host = nullptr;
    ServerIdentity identity;
    Network::AcceptCallback callback;  // Empty while nothing listens.
  };

  struct HostState {
    HostLink link;
    SimulatedTraffic traffic;
    // The true times at which the queues of the link run empty.
    Duration send_end_time{};
    Duration receive_end_time{};
    Duration handshake_turn_time{};
    size_t handshake_count = 0;  // In that turn.
  };

  Duration DrawDelay();
  void CorruptMessage(const SimulatedHost& host, std::string& bytes, size_t payload_bytes);
  const std::string& ResolveAddress(const std::string& address) const;
  bool IsBlocked(const SimulatedHost& source, const SimulatedHost& destination) const;

  Simulation& simulation_;
  std::map<std::string, ListeningSocket> sockets_;
  std::multiset<std::pair<const SimulatedHost*, const SimulatedHost*>> blocked_links_;
  std::set<const SimulatedHost*> unpowered_hosts_;
  std::map<const SimulatedHost*, CorruptionRates> corruption_rates_;
  std::map<std::string, std::string> redirections_;
  std::map<const SimulatedHost*, HostState> hosts_;
  std::vector<std::weak_ptr<Endpoint>> endpoints_;
  uint64_t connection_count_ = 0;
};

// The network interface of one host.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(NetworkFabric& fabric, SimulatedHost& host, Role role)
      : fabric_(fabric), host_(host), role_(role) {
    program.host_name = host.GetName();
  }

  // Forgets what the previous process has learned.
  void StartProcess(FeatureLevel max_feature_level) {
    program.max_feature_level = max_feature_level;
    feature_levels = {};
  }

  std::unique_ptr<Connection> Connect(const std::string& address, const ServerIdentity& expected,
                                      ConnectionHandler& handler) override;
  std::unique_ptr<Connection> ConnectWithSmallPackets(const std::string& address,
                                                      const ServerIdentity& expected,
                                                      ConnectionHandler& handler) override;
  Result<std::unique_ptr<Listener>> Listen(const std::string& address, const ServerIdentity& identity,
                                           AcceptCallback callback) override;

 private:
  NetworkFabric& fabric_;
  SimulatedHost& host_;
  Role role_;
};

}  // namespace mendfs
