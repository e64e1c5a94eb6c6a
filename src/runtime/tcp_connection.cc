#include "runtime/tcp_connection.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/framing.h"
#include "runtime/socket_progress.h"

namespace mendfs {
namespace {

// An accepted connection with more queued bytes than this delivers no further input.
constexpr size_t kBackPressureBytes = 4U << 20U;
// After this much input from one connection, the others and the tasks run.
constexpr size_t kMaxReadBytesPerTurn = 1U << 20U;

// Shared with its pending Asio handlers. After Close it uses nothing outside itself.
class MessageSocket final : public FlushTarget,
                            public ReceiveBudget::Receiver,
                            public std::enable_shared_from_this<MessageSocket> {
  // The handler keeps this object alive, and does nothing after Close. It ignores Asio's error code: the next
  // read or write reports a socket error.
  template <typename Function>
  auto MakeHandler(const Function& function) {
    return context_.reactor.WrapHandler([self = shared_from_this(), function](auto...) {
      if (!self->is_closed_) function();
    });
  }

 public:
  MessageSocket(TransportContext& context, std::string peer_address, bool is_accepted)
      : context_(context),
        peer_address_(std::move(peer_address)),
        is_accepted_(is_accepted),
        role_(context.options.admin_key ? Role::kAdmin : Role::kClient) {}

  void StartSetup(const ServerIdentity& expected, bool uses_small_packets) {
    setup_scope_.Spawn(RunSetup(expected, {uses_small_packets, &setup_socket_, &incomplete_message_bytes_}));
  }

  void StartTransfer(AuthenticatedSocket socket) {
    role_ = socket.role;
    socket_.emplace(std::move(socket));
    WaitForInput();
    RequestFlush();
  }

  void SetHandler(ConnectionHandler& handler) { handler_ = &handler; }
  size_t GetQueuedBytes() const { return send_queue_.GetSize() + flushed_queue_bytes_; }
  size_t GetIncompleteMessageBytes() const { return incomplete_message_bytes_; }
  Role GetRole() const { return role_; }
  RemoteEnd GetRemoteEnd() const { return socket_ ? socket_->remote_end : RemoteEnd(); }
  const std::string& GetPeerAddress() const { return peer_address_; }

  ConnectionProgress GetProgress() {
    ConnectionProgress progress =
        ReadSocketProgress(socket_ ? socket_->socket.native_handle() : setup_socket_);
    progress.undelivered_bytes += GetQueuedBytes();
    progress.is_established = socket_.has_value();
    return progress;
  }

  void Send(std::span<const Buffer> fragments) {
    if (is_closed_) return;
    send_queue_.AppendMessage(fragments);
    RequestFlush();
  }

  void Close() {
    is_closed_ = true;
    unlink();
    reservation_.Release();
    setup_scope_.CancelAll();
    send_queue_ = {};
    parser_ = {};
    undelivered_input_ = {};
    if (is_flushing_) return;
    if (socket_) DiscardOnCloseIfStalled(socket_->socket.native_handle());
    socket_.reset();
    flushed_queue_ = {};
    flushed_queue_bytes_ = 0;
  }

  std::shared_ptr<FlushTarget> BeginFlush() override {
    is_flushing_ = true;
    if (flushed_queue_.GetSize() == 0) flushed_queue_.Swap(send_queue_);
    flushed_queue_bytes_ = flushed_queue_.GetSize();
    return shared_from_this();
  }

  void WriteOutput() override { write_result_ = socket_->stream->Write(flushed_queue_); }

  void EndFlush() override {
    is_flushing_ = false;
    flushed_queue_bytes_ = flushed_queue_.GetSize();
    if (is_closed_) {
      Close();
      return;
    }
    if (!write_result_) {
      Fail(write_result_.error());
      return;
    }
    if (!*write_result_) {
      is_write_blocked_ = true;
      unlink();
      socket_->socket.async_wait(Tcp::socket::wait_write, MakeHandler([this] {
                                   is_write_blocked_ = false;
                                   RequestFlush();
                                 }));
    }
    if (send_queue_.GetSize() > 0) RequestFlush();
    if (is_read_paused_ && !HasBackPressure()) {
      is_read_paused_ = false;
      PostRead();
    }
  }

 private:
  size_t GetMissingBytes() override { return parser_.GetMissingBody().size(); }

  void HandleGrant() override {
    parser_.AllocateBody();
    PostRead();
  }

  void SendWaitNotice() override {
    if (GetQueuedBytes() > 0) return;
    send_queue_.AppendWaitNotice();
    RequestFlush();
  }

  void HandleEviction(const Error& error) override {
    const std::shared_ptr<MessageSocket> self = shared_from_this();
    Fail(error);
  }

  Task<> RunSetup(ServerIdentity expected, ConnectOptions options) {
    Result<AuthenticatedSocket> socket =
        co_await ConnectAndAuthenticate(context_, peer_address_, std::move(expected), options);
    setup_socket_ = -1;
    if (socket) {
      StartTransfer(std::move(*socket));
    } else {
      // Deferred, because Fail cancels this coroutine and because Connect may still be on the stack.
      asio::post(context_.reactor.GetContext(), MakeHandler([this, error = socket.error()] { Fail(error); }));
    }
  }

  void RequestFlush() {
    if (socket_ && !is_write_blocked_) context_.reactor.RequestFlush(*this);
  }

  bool HasBackPressure() const { return is_accepted_ && GetQueuedBytes() > kBackPressureBytes; }

  void WaitForInput() {
    socket_->socket.async_wait(Tcp::socket::wait_read, MakeHandler([this] { ReadInput(); }));
  }

  void PostRead() {
    asio::post(context_.reactor.GetContext(), MakeHandler([this] { ReadInput(); }));
  }

  void ReadInput() {
    for (size_t total_bytes = 0; total_bytes < kMaxReadBytesPerTurn;) {
      is_read_paused_ = HasBackPressure();
      if (is_read_paused_) return;
      const Result<ReadOutput> output = ReadAndDeliver();
      if (is_closed_) return;
      if (!output) {
        Fail(output.error());
        return;
      }
      if (parser_.GetUnallocatedBytes() > 0) return;  // HandleGrant resumes.
      if (output->is_drained) {
        WaitForInput();
        return;
      }
      total_bytes += std::max(output->byte_count, kMinReadBufferBytes);  // TLS records can be empty.
    }
    PostRead();
  }

  Result<ReadOutput> ReadAndDeliver() {
    if (undelivered_input_.GetSize() > 0) {
      const Buffer input = std::exchange(undelivered_input_, {});
      RETURN_IF_ERROR(DeliverMessages(input.GetView()));
      return ReadOutput{input.GetSize(), false};
    }
    // A large message is received in place, not through the shared buffer.
    const bool is_direct = parser_.GetMissingBody().size() >= kMinReadBufferBytes;
    const std::span<char> target = is_direct ? parser_.GetMissingBody() : context_.receive_buffer;
    ASSIGN_OR_RETURN(const ReadOutput output, socket_->stream->Read(target));
    if (is_direct) parser_.CommitBody(output.byte_count);
    incomplete_message_bytes_ += output.byte_count;
    RETURN_IF_ERROR(DeliverMessages({target.data(), is_direct ? 0 : output.byte_count}));
    return ReadOutput{output.byte_count, output.is_drained && undelivered_input_.GetSize() == 0};
  }

  // One read can hold a thousand requests, each with a large reply.
  Result<> DeliverMessages(std::string_view input) {
    do {
      RETURN_IF_ERROR(parser_.Parse(input, is_accepted_ ? kMaxUnbudgetedMessageBytes : SIZE_MAX));
      if (const size_t message_bytes = parser_.GetUnallocatedBytes(); message_bytes > 0) {
        if (!reservation_.Acquire(message_bytes)) break;
        parser_.AllocateBody();
      } else if (std::optional<Buffer> message = parser_.TakeMessage()) {
        reservation_.Release();
        incomplete_message_bytes_ = input.size();
        handler_->HandleMessage(std::move(*message));
      }
    } while (!input.empty() && !is_closed_ && !HasBackPressure());
    if (!input.empty() && !is_closed_) undelivered_input_ = Buffer::Copy(input);
    return {};
  }

  void Fail(const Error& error) {
    Close();
    handler_->HandleClose(error);
  }

  TransportContext& context_;
  const std::string peer_address_;
  const bool is_accepted_;
  Role role_;
  bool is_closed_ = false;
  bool is_read_paused_ = false;
  bool is_write_blocked_ = false;
  ConnectionHandler* handler_ = nullptr;
  std::optional<AuthenticatedSocket> socket_;
  SendQueue send_queue_;
  // While this is set, WriteOutput owns flushed_queue_ and write_result_.
  bool is_flushing_ = false;
  SendQueue flushed_queue_;  // Precedes send_queue_.
  size_t flushed_queue_bytes_ = 0;
  Result<bool> write_result_;
  FrameParser parser_;
  ReceiveBudget::Reservation reservation_{context_.receive_budget, *this};
  size_t incomplete_message_bytes_ = 0;
  Buffer undelivered_input_;  // Received before the back pressure or the wait for memory began.
  int setup_socket_ = -1;
  TaskScope setup_scope_;
};

class TcpConnection final : public Connection {
 public:
  explicit TcpConnection(std::shared_ptr<MessageSocket> socket) : socket_(std::move(socket)) {}
  ~TcpConnection() override { socket_->Close(); }

  void Send(std::span<const Buffer> fragments) override { socket_->Send(fragments); }
  size_t GetQueuedBytes() const override { return socket_->GetQueuedBytes(); }
  size_t GetIncompleteMessageBytes() const override { return socket_->GetIncompleteMessageBytes(); }
  ConnectionProgress GetProgress() const override { return socket_->GetProgress(); }
  Role GetRemoteRole() const override { return socket_->GetRole(); }
  RemoteEnd GetRemoteEnd() const override { return socket_->GetRemoteEnd(); }
  const std::string& GetRemoteAddress() const override { return socket_->GetPeerAddress(); }
  void SetHandler(ConnectionHandler& handler) override { socket_->SetHandler(handler); }

 private:
  std::shared_ptr<MessageSocket> socket_;
};

}  // namespace

std::unique_ptr<Connection> MakeOutgoingConnection(TransportContext& context, const std::string& address,
                                                   const ServerIdentity& expected, ConnectionHandler& handler,
                                                   bool uses_small_packets) {
  auto socket = std::make_shared<MessageSocket>(context, address, /*is_accepted=*/false);
  socket->SetHandler(handler);
  socket->StartSetup(expected, uses_small_packets);
  return std::make_unique<TcpConnection>(std::move(socket));
}

std::unique_ptr<Connection> MakeAcceptedConnection(TransportContext& context, AuthenticatedSocket socket,
                                                   std::string peer_address) {
  auto message_socket =
      std::make_shared<MessageSocket>(context, std::move(peer_address), /*is_accepted=*/true);
  message_socket->StartTransfer(std::move(socket));
  return std::make_unique<TcpConnection>(std::move(message_socket));
}

}  // namespace mendfs
