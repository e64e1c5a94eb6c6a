#include "support/simulated_network.h"

#include <algorithm>
#include <deque>

namespace mendfs {
namespace {

// What one connection has in the queue of a link at a time.
constexpr size_t kSegmentBytes = size_t{16} << 10U;
constexpr size_t kSmallPacketBytes = 1280;
// As in src/runtime.
constexpr size_t kHandshakesPerTurn = 4;
constexpr Duration kQueueNoticeInterval = 250ms;

// Queues `byte_count` bytes at `time` on a link that is busy until `end_time`. Returns when they have passed.
Duration PassLink(Duration time, size_t byte_count, uint64_t bytes_per_second, Duration& end_time) {
  if (bytes_per_second == 0) return time;
  end_time = std::max(end_time, time) + Duration(byte_count * std::nano::den / bytes_per_second);
  return end_time;
}

}  // namespace

// One end of a connection. It queues what is in flight towards its own host.
class NetworkFabric::Endpoint : public std::enable_shared_from_this<Endpoint> {
 public:
  Endpoint(NetworkFabric& fabric, SimulatedHost& host, SimulatedHost& remote_host, Role remote_role)
      : remote_role(remote_role),
        fabric_(fabric),
        host_(host),
        remote_host_(remote_host),
        state_(fabric.hosts_[&host]),
        remote_state_(fabric.hosts_[&remote_host]) {}

  static std::shared_ptr<Endpoint> Connect(NetworkFabric& fabric, SimulatedHost& host, Role role,
                                           const ProgramInfo& program, const std::string& address,
                                           const ServerIdentity& expected) {
    // An address that nothing has ever listened on refuses the connection.
    const ListeningSocket& socket = fabric.sockets_[fabric.sockets_.contains(address) ? address : ""];
    SimulatedHost& remote_host = socket.host == nullptr ? host : *socket.host;
    auto initiator = std::make_shared<Endpoint>(fabric, host, remote_host, Role::kAdmin);
    auto acceptor = std::make_shared<Endpoint>(fabric, remote_host, host, role);
    initiator->peer_ = acceptor;
    acceptor->peer_ = initiator;
    acceptor->remote_program = program;
    acceptor->socket_ = &socket;
    acceptor->expected_identity_ = expected;
    initiator->connection_number_ = acceptor->connection_number_ = ++fabric.connection_count_;
    acceptor->Enqueue({.type = PacketType::kOpen}, fabric.DrawDelay() + fabric.DrawDelay());
    ++initiator->state_.traffic.opened_connection_count;
    std::erase_if(fabric.endpoints_, [](const auto& endpoint) { return endpoint.expired(); });
    fabric.endpoints_.push_back(initiator);
    return initiator;
  }

  void Send(std::span<const Buffer> fragments) {
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    if (peer == nullptr) return;
    std::string bytes;
    for (const Buffer& fragment : fragments) bytes += fragment.GetView();
    MENDFS_CHECK(bytes.size() <= kMaxMessageBytes);
    const size_t payload_bytes = fragments.empty() ? 0 : bytes.size() - fragments.front().GetSize();
    fabric_.CorruptMessage(host_, bytes, payload_bytes);
    fabric_.CorruptMessage(remote_host_, bytes, payload_bytes);
    fabric_.simulation_.AddToHash(bytes);
    peer->Enqueue({.message = Buffer::Adopt(std::move(bytes))},
                  host_.ConsumeCpu(host_.cpu_costs.message) + fabric_.DrawDelay());
    if (GetRandom().DrawChance(fabric_.conditions.reset_probability)) Reset(ECONNRESET);
  }

  size_t GetSentBytesInFlight() const {
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    return peer == nullptr ? 0 : peer->queued_bytes_;
  }

  size_t GetIncompleteMessageBytes() const {
    return queue_notice_count_ + (packets_.empty() ? 0 : packets_.front().received_bytes);
  }

  // A frozen host still acknowledges packets, until its receive buffer is full.
  ConnectionProgress GetProgress() const {
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    if (peer == nullptr) return {transferred_bytes_, 0, true, is_established_};
    const bool is_lost =
        !peer->packets_.empty() && (peer->retransmit_count_ > 0 || peer->IsHeldBack(peer->packets_.front()));
    return {transferred_bytes_, peer->queued_bytes_,
            is_lost || fabric_.unpowered_hosts_.contains(&remote_host_), is_established_};
  }

  void Forget() {
    is_forgotten_ = true;
    if (const std::shared_ptr<Endpoint> peer = peer_.lock()) peer->is_forgotten_ = true;
  }

  void UseSmallPackets() {
    max_packet_bytes_ = kSmallPacketBytes;
    if (const std::shared_ptr<Endpoint> peer = peer_.lock()) peer->max_packet_bytes_ = kSmallPacketBytes;
  }

  bool IsOpenAt(const SimulatedHost& host) const { return &host == &host_ && !is_closed_; }

  // Ends the callbacks here, and tells the peer.
  void Close(int error_code) {
    is_closed_ = true;
    const std::shared_ptr<Endpoint> peer = peer_.lock();
    if (peer == nullptr) return;
    const bool is_silent = fabric_.unpowered_hosts_.contains(&host_);
    peer->EndInput(error_code, is_silent ? DrawKeepaliveDelay() : fabric_.DrawDelay());
  }

  void Reset(int error_code) {
    fabric_.simulation_.Trace("reset {} - {}", host_.GetName(), remote_host_.GetName());
    EndInput(error_code, fabric_.DrawDelay());
    if (const std::shared_ptr<Endpoint> peer = peer_.lock()) peer->EndInput(error_code, fabric_.DrawDelay());
  }

  const std::string& GetRemoteName() const { return remote_host_.GetName(); }
  bool Involves(const SimulatedHost& host) const { return &host == &host_ || &host == &remote_host_; }

  const Role remote_role;
  ProgramInfo remote_program;
  ConnectionHandler* handler = nullptr;

 private:
  enum class PacketType : uint8_t { kMessage, kOpen, kClose };

  struct Packet {
    PacketType type = PacketType::kMessage;
    Buffer message;
    int error_code = 0;
    Duration arrival_time{};
    size_t queued_bytes = 0;  // Have entered the queues of the links.
    size_t received_bytes = 0;
  };

  Random& GetRandom() { return fabric_.simulation_.GetRandom(); }

  Duration DrawKeepaliveDelay() {
    return GetRandom().DrawDuration(fabric_.conditions.delay, fabric_.conditions.keepalive_timeout);
  }

  void Enqueue(Packet packet, Duration delay) {
    if (is_closed_ || is_input_ended_) return;
    packet.arrival_time = fabric_.simulation_.GetTrueTime() + delay + remote_state_.link.send_delay;
    queued_bytes_ += packet.message.GetSize();
    packets_.push_back(std::move(packet));
    ScheduleDelivery(packets_.front().arrival_time);
  }

  // Loses a suffix of the packets in flight, and queues the close.
  void EndInput(int error_code, Duration delay) {
    if (is_input_ended_) return;
    packets_.resize(GetRandom().DrawBelow(packets_.size() + 1));
    Enqueue({.type = PacketType::kClose, .error_code = error_code}, delay);
    is_input_ended_ = true;
  }

  void ScheduleDelivery(Duration true_time) {
    if (std::exchange(is_delivery_scheduled_, true)) return;
    host_.Post(true_time, [self = shared_from_this()] { self->DeliverPackets(); });
  }

  bool IsHeldBack(const Packet& packet) const {
    if (packet.error_code == ETIMEDOUT) return false;
    const size_t max_bytes = std::min(state_.link.max_message_bytes, remote_state_.link.max_message_bytes);
    return is_forgotten_ || std::min(packet.message.GetSize(), max_packet_bytes_) > max_bytes ||
           fabric_.IsBlocked(remote_host_, host_) ||
           (packet.type == PacketType::kOpen && fabric_.IsBlocked(host_, remote_host_));
  }

  void DeliverPackets() {
    const Duration now = fabric_.simulation_.GetTrueTime();
    while (!is_closed_ && !packets_.empty() && packets_.front().arrival_time <= now) {
      if (IsHeldBack(packets_.front())) {
        RetransmitOrTimeOut(now);
        break;
      }
      held_back_since_ = Duration::max();
      retransmit_count_ = 0;
      if (packets_.front().type == PacketType::kOpen && !AdmitHandshake(packets_.front(), now)) break;
      if (!ReceiveSegment(packets_.front(), now)) break;
      queue_notice_count_ = 0;
      const Packet packet = std::move(packets_.front());
      packets_.pop_front();
      queued_bytes_ -= packet.message.GetSize();
      DeliverPacket(packet);
    }
    is_delivery_scheduled_ = false;
    if (!is_closed_ && !packets_.empty()) ScheduleDelivery(packets_.front().arrival_time);
  }

  // Returns false if the handshake waits for a later turn of the host.
  bool AdmitHandshake(Packet& packet, Duration now) {
    if (host_.cpu_costs.handshake == Duration() || !socket_->callback) return true;
    if (std::exchange(state_.handshake_turn_time, now) != now) state_.handshake_count = 0;
    if (++state_.handshake_count <= kHandshakesPerTurn) return true;
    packet.arrival_time = now + 1ns;
    queue_notice_time_ = std::min(queue_notice_time_, now);
    if (now >= queue_notice_time_ + kQueueNoticeInterval) {
      queue_notice_time_ = now;
      if (const std::shared_ptr<Endpoint> peer = peer_.lock()) ++peer->queue_notice_count_;
    }
    return false;
  }

  // Counts the segment that has arrived, and queues the next one. Returns true if the packet is complete.
  bool ReceiveSegment(Packet& packet, Duration now) {
    const uint64_t send_rate = remote_state_.link.send_bytes_per_second;
    const uint64_t receive_rate = state_.link.receive_bytes_per_second;
    if (send_rate == 0 && receive_rate == 0) packet.queued_bytes = packet.message.GetSize();
    const size_t new_bytes = packet.queued_bytes - std::exchange(packet.received_bytes, packet.queued_bytes);
    transferred_bytes_ += new_bytes;
    state_.traffic.received_bytes += new_bytes;
    remote_state_.traffic.sent_bytes += new_bytes;
    if (const std::shared_ptr<Endpoint> peer = peer_.lock()) {
      if (!fabric_.IsBlocked(host_, remote_host_)) peer->transferred_bytes_ += new_bytes;
      peer->is_established_ = true;
    }
    if (packet.received_bytes == packet.message.GetSize()) return true;
    // A segment also carries the messages that are waiting behind this one.
    size_t byte_count = 0;
    for (auto next = packets_.begin(); next != packets_.end() && byte_count < kSegmentBytes; ++next) {
      const size_t added_bytes =
          std::min(kSegmentBytes - byte_count, next->message.GetSize() - next->queued_bytes);
      next->queued_bytes += added_bytes;
      byte_count += added_bytes;
    }
    packet.arrival_time = PassLink(PassLink(now, byte_count, send_rate, remote_state_.send_end_time),
                                   byte_count, receive_rate, state_.receive_end_time);
    return false;
  }

  void RetransmitOrTimeOut(Duration now) {
    const Duration timeout = fabric_.conditions.keepalive_timeout;
    held_back_since_ = std::min(held_back_since_, now);
    const Duration backoff =
        fabric_.conditions.retransmit_timeout * (1U << std::min(retransmit_count_++, 16U));
    packets_.front().arrival_time =
        now + (backoff > Duration::zero() ? backoff : GetRandom().DrawDuration(timeout / 100, timeout / 10));
    if (now - held_back_since_ < timeout) return;
    packets_.clear();
    is_input_ended_ = false;
    Reset(ETIMEDOUT);
  }

  void DeliverPacket(const Packet& packet);

  NetworkFabric& fabric_;
  SimulatedHost& host_;
  SimulatedHost& remote_host_;
  HostState& state_;
  HostState& remote_state_;
  std::weak_ptr<Endpoint> peer_;
  const ListeningSocket* socket_ = nullptr;  // Null at the initiating end.
  ServerIdentity expected_identity_;
  std::string close_message_;
  uint64_t connection_number_ = 0;
  std::deque<Packet> packets_;
  size_t queued_bytes_ = 0;
  Duration held_back_since_ = Duration::max();
  Duration queue_notice_time_ = Duration::max();
  size_t queue_notice_count_ = 0;
  size_t max_packet_bytes_ = SIZE_MAX;
  uint32_t retransmit_count_ = 0;
  uint64_t transferred_bytes_ = 0;
  bool is_established_ = false;
  bool is_forgotten_ = false;
  bool is_delivery_scheduled_ = false;
  bool is_input_ended_ = false;
  bool is_closed_ = false;
};

class NetworkFabric::EndpointHandle final : public Connection {
 public:
  explicit EndpointHandle(std::shared_ptr<Endpoint> endpoint) : endpoint_(std::move(endpoint)) {}
  ~EndpointHandle() override { endpoint_->Close(ECONNRESET); }

  void Send(std::span<const Buffer> fragments) override { endpoint_->Send(fragments); }
  size_t GetQueuedBytes() const override { return endpoint_->GetSentBytesInFlight(); }
  size_t GetIncompleteMessageBytes() const override { return endpoint_->GetIncompleteMessageBytes(); }
  ConnectionProgress GetProgress() const override { return endpoint_->GetProgress(); }
  void UseSmallPackets() { endpoint_->UseSmallPackets(); }
  Role GetRemoteRole() const override { return endpoint_->remote_role; }
  RemoteEnd GetRemoteEnd() const override { return {endpoint_->remote_program}; }
  const std::string& GetRemoteAddress() const override { return endpoint_->GetRemoteName(); }
  void SetHandler(ConnectionHandler& handler) override { endpoint_->handler = &handler; }

 private:
  std::shared_ptr<Endpoint> endpoint_;
};

class NetworkFabric::ListenerHandle final : public Listener {
 public:
  explicit ListenerHandle(ListeningSocket& socket) : socket_(socket) {}
  ~ListenerHandle() override { socket_.callback = nullptr; }

 private:
  ListeningSocket& socket_;
};

void NetworkFabric::Endpoint::DeliverPacket(const Packet& packet) {
  const Simulation& simulation = fabric_.simulation_;
  if (packet.type == PacketType::kMessage) {
    if (simulation.IsTracing() && fabric_.format_message) {
      simulation.Trace("<- {} {}", remote_host_.GetName(),
                       fabric_.format_message(connection_number_, packet.message, socket_ != nullptr));
    }
    if (socket_ != nullptr && fabric_.observe_request) fabric_.observe_request(packet.message);
    host_.ConsumeCpu(host_.cpu_costs.message);
    handler->HandleMessage(packet.message);
  } else if (packet.type == PacketType::kOpen && socket_->callback) {
    host_.ConsumeCpu(host_.cpu_costs.handshake);
    if (const Result<> match = CheckIdentity(expected_identity_, socket_->identity)) {
      socket_->callback(std::make_unique<EndpointHandle>(shared_from_this()));
    } else {
      if (const std::shared_ptr<Endpoint> peer = peer_.lock()) peer->close_message_ = match.error().message;
      Close(match.error().code);
    }
  } else if (packet.type == PacketType::kOpen) {
    Close(ECONNREFUSED);
  } else {
    simulation.Trace("<- {} closed, errno {}", remote_host_.GetName(), packet.error_code);
    is_closed_ = true;
    if (handler != nullptr) handler->HandleClose({packet.error_code, close_message_});
  }
}

void NetworkFabric::Block(const SimulatedHost& source, const SimulatedHost& destination) {
  blocked_links_.emplace(&source, &destination);
}

void NetworkFabric::Unblock(const SimulatedHost& source, const SimulatedHost& destination) {
  blocked_links_.erase(blocked_links_.find({&source, &destination}));
}

bool NetworkFabric::IsBlocked(const SimulatedHost& source, const SimulatedHost& destination) const {
  return blocked_links_.contains({&source, &destination});
}

void NetworkFabric::ResetConnections(const SimulatedHost& host) {
  for (const std::weak_ptr<Endpoint>& weak_endpoint : endpoints_) {
    const std::shared_ptr<Endpoint> endpoint = weak_endpoint.lock();
    if (endpoint != nullptr && endpoint->Involves(host)) endpoint->Reset(ECONNRESET);
  }
}

void NetworkFabric::ForgetConnections(const SimulatedHost& host) {
  for (const std::weak_ptr<Endpoint>& weak_endpoint : endpoints_) {
    const std::shared_ptr<Endpoint> endpoint = weak_endpoint.lock();
    if (endpoint != nullptr && endpoint->Involves(host)) endpoint->Forget();
  }
}

size_t NetworkFabric::CountConnections(const SimulatedHost& host) const {
  return std::ranges::count_if(endpoints_, [&](const std::weak_ptr<Endpoint>& weak_endpoint) {
    const std::shared_ptr<Endpoint> endpoint = weak_endpoint.lock();
    return endpoint != nullptr && endpoint->IsOpenAt(host);
  });
}

void NetworkFabric::SetPowered(const SimulatedHost& host, bool is_powered) {
  if (is_powered) {
    unpowered_hosts_.erase(&host);
  } else {
    unpowered_hosts_.insert(&host);
  }
}

void NetworkFabric::CorruptMessage(const SimulatedHost& host, std::string& bytes, size_t payload_bytes) {
  const auto rates = corruption_rates_.find(&host);
  if (rates == corruption_rates_.end() || bytes.empty()) return;
  Random& random = simulation_.GetRandom();
  const bool hits_payload = payload_bytes > 0 && random.DrawChance(rates->second.payload_probability);
  if (!hits_payload && !random.DrawChance(rates->second.message_probability)) return;
  char& byte = bytes[bytes.size() - 1 - random.DrawBelow(hits_payload ? payload_bytes : bytes.size())];
  byte = static_cast<char>(static_cast<uint8_t>(byte) ^ (1U << random.DrawBelow(8)));
}

const std::string& NetworkFabric::ResolveAddress(const std::string& address) const {
  const auto redirection = redirections_.find(address);
  return redirection == redirections_.end() ? address : redirection->second;
}

Duration NetworkFabric::DrawDelay() {
  Random& random = simulation_.GetRandom();
  if (random.DrawChance(conditions.slow_probability)) {
    return random.DrawDuration(conditions.delay, conditions.max_delay);
  }
  return Duration(random.DrawBetween(conditions.delay.count() / 2, conditions.delay.count()));
}

std::unique_ptr<Connection> SimulatedNetwork::Connect(const std::string& address,
                                                      const ServerIdentity& expected,
                                                      ConnectionHandler& handler) {
  auto connection = std::make_unique<NetworkFabric::EndpointHandle>(NetworkFabric::Endpoint::Connect(
      fabric_, host_, role_, program, fabric_.ResolveAddress(address), expected));
  connection->SetHandler(handler);
  return connection;
}

std::unique_ptr<Connection> SimulatedNetwork::ConnectWithSmallPackets(const std::string& address,
                                                                      const ServerIdentity& expected,
                                                                      ConnectionHandler& handler) {
  std::unique_ptr<Connection> connection = Connect(address, expected, handler);
  dynamic_cast<NetworkFabric::EndpointHandle&>(*connection).UseSmallPackets();
  return connection;
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::Listen(const std::string& address,
                                                           const ServerIdentity& identity,
                                                           AcceptCallback callback) {
  NetworkFabric::ListeningSocket& socket = fabric_.sockets_[address];
  if (socket.callback) return MakeError(EADDRINUSE, "address {} has a listener", address);
  socket = {&host_, identity, std::move(callback)};
  return std::make_unique<NetworkFabric::ListenerHandle>(socket);
}

}  // namespace mendfs
