#include "runtime/tls_stream.h"

#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/hmac.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "runtime/fork_safety.h"

namespace mendfs {
namespace {

constexpr const char* kCipherName = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> kCipherCode = {0x13, 0x01};
// Records are gathered up to this size for one system call; it fits the second-level cache.
constexpr size_t kMaxBatchBytes = 256 * 1024;
constexpr size_t kReadAheadBytes = 64 * 1024;
// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
constexpr size_t kMaxRecordsUnderKey = size_t{1} << 22U;
// The types from 0xff00 are for private use.
constexpr unsigned kFingerprintExtensionType = 0xff6d;
constexpr size_t kFingerprintBytes = 8;

// OpenSSL's exit handler would run before the destructor of a global client, and beside a client's thread.
// Only its first initialization can omit the handler, so this precedes main.
[[gnu::constructor]] void DisableOpenSslCleanup() { OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr); }

std::string FormatIdentity(const NetworkOptions& options, Role role) {
  return fmt::format("mendfs/{}/{}", role == Role::kAdmin ? "admin" : "client", options.cluster_id);
}

const std::optional<SecretKey>& GetKey(const NetworkOptions& options, Role role) {
  return role == Role::kAdmin ? options.admin_key : options.client_key;
}

std::string ComputeFingerprint(const SecretKey& key) {
  constexpr std::string_view kLabel = "mendfs key fingerprint";
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  MENDFS_CHECK(HMAC(EVP_sha256(), key.data(), key.size(),
                    reinterpret_cast<const unsigned char*>(kLabel.data()), kLabel.size(), digest.data(),
                    nullptr) != nullptr);
  return {digest.begin(), digest.begin() + kFingerprintBytes};
}

SSL_SESSION* CreateKeySession(SSL* ssl, const SecretKey& key) {
  SSL_SESSION* session = SSL_SESSION_new();
  MENDFS_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
               SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, kCipherCode.data())) == 1 &&
               SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

// A BIO that appends to the std::string in its data pointer. A socket BIO would cost one system call per
// 16 KiB record and could raise SIGPIPE; a memory BIO would keep its largest allocation.
BIO_METHOD* CreateAppendMethod() {
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "append");
  MENDFS_CHECK(method != nullptr);
  BIO_meth_set_write(method, [](BIO* bio, const char* bytes, int size) {
    static_cast<std::string*>(BIO_get_data(bio))->append(bytes, size);
    return size;
  });
  BIO_meth_set_ctrl(method,
                    [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
  return method;
}

}  // namespace

void ReleaseTlsThreadState() {
  const auto fork_lock = DeferFork();
  OPENSSL_thread_stop();
}

TlsContext::~TlsContext() {
  const auto fork_lock = DeferFork();
  context_.reset();
  append_method_.reset();
}

TlsContext::TlsContext() : append_method_(nullptr, BIO_meth_free), context_(nullptr, SSL_CTX_free) {
  const auto fork_lock = DeferFork();
  append_method_.reset(CreateAppendMethod());
  context_.reset(SSL_CTX_new(TLS_method()));
  SSL_CTX* context = context_.get();
  MENDFS_CHECK(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
               SSL_CTX_set_ciphersuites(context, kCipherName) == 1);
  // Fixed, because a host's default group can make a handshake several times slower.
  MENDFS_CHECK(SSL_CTX_set1_groups_list(context, "X25519") == 1);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(context, TlsStream::SelectKey);
  SSL_CTX_set_psk_find_session_callback(context, TlsStream::FindKey);
  SSL_CTX_set_client_hello_cb(context, TlsStream::ReadFingerprint, nullptr);
  MENDFS_CHECK(SSL_CTX_add_custom_ext(context, kFingerprintExtensionType, SSL_EXT_CLIENT_HELLO,
                                      TlsStream::AddFingerprint, nullptr, nullptr, nullptr, nullptr) == 1);
}

TlsStream::TlsStream(const TlsContext& context, const NetworkOptions& options, int socket, TlsSide side)
    : options_(options),
      socket_(socket),
      role_(side == TlsSide::kConnector && options.admin_key ? Role::kAdmin : Role::kClient),
      skips_queue_notices_(side == TlsSide::kConnector),
      ssl_(nullptr, [](SSL* ssl) {
        const auto fork_lock = DeferFork();
        SSL_free(ssl);
      }) {
  const auto fork_lock = DeferFork();
  ssl_.reset(SSL_new(context.context_.get()));
  BIO* input = skips_queue_notices_ ? BIO_new(BIO_s_mem()) : BIO_new_socket(socket, BIO_NOCLOSE);
  BIO* output = BIO_new(context.append_method_.get());
  MENDFS_CHECK(ssl_ != nullptr && input != nullptr && output != nullptr);
  BIO_set_data(output, &ciphertext_);
  SSL_set_bio(ssl_.get(), input, output);
  SSL_set_app_data(ssl_.get(), this);
  if (side == TlsSide::kConnector) {
    identity_ = FormatIdentity(options, role_);
    fingerprint_ = ComputeFingerprint(*GetKey(options, role_));
    SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);  // No certificate is trusted.
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

int TlsStream::SelectKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* identity_bytes,
                         SSL_SESSION** session) {
  const auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(ssl));
  *identity = reinterpret_cast<const unsigned char*>(stream.identity_.data());
  *identity_bytes = stream.identity_.size();
  *session = CreateKeySession(ssl, *GetKey(stream.options_, stream.role_));
  return 1;
}

int TlsStream::AddFingerprint(SSL* ssl, unsigned, unsigned, const unsigned char** bytes, size_t* byte_count,
                              X509*, size_t, int*, void*) {
  const auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(ssl));
  *bytes = reinterpret_cast<const unsigned char*>(stream.fingerprint_.data());
  *byte_count = stream.fingerprint_.size();
  return 1;
}

// OpenSSL calls FindKey before it parses custom extensions.
int TlsStream::ReadFingerprint(SSL* ssl, int*, void*) {
  auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(ssl));
  const unsigned char* bytes = nullptr;
  size_t byte_count = 0;
  if (SSL_client_hello_get0_ext(ssl, kFingerprintExtensionType, &bytes, &byte_count) == 1)
    stream.fingerprint_.assign(bytes, bytes + std::min(byte_count, kFingerprintBytes));
  return SSL_CLIENT_HELLO_SUCCESS;
}

// Only the first known identity is answered, so `role_` is always the role of the key that OpenSSL verifies.
int TlsStream::FindKey(SSL* ssl, const unsigned char* identity, size_t identity_bytes,
                       SSL_SESSION** session) {
  auto& stream = *static_cast<TlsStream*>(SSL_get_app_data(ssl));
  const std::string_view offered(reinterpret_cast<const char*>(identity), identity_bytes);
  *session = nullptr;
  stream.offered_identity_ = offered.substr(0, 2 * kMaxClusterIdBytes);
  if (!stream.identity_.empty() && offered != stream.identity_) return 1;
  for (const Role role : {Role::kClient, Role::kAdmin}) {
    const std::optional<SecretKey>& key = GetKey(stream.options_, role);
    if (!key || offered != FormatIdentity(stream.options_, role)) continue;
    stream.role_ = role;
    stream.identity_ = offered;
    const std::optional<SecretKey>& second_key =
        role == Role::kAdmin ? stream.options_.second_admin_key : stream.options_.second_client_key;
    stream.uses_second_key_ =
        second_key && second_key != key && stream.fingerprint_ == ComputeFingerprint(*second_key);
    *session = CreateKeySession(ssl, stream.uses_second_key_ ? *second_key : *key);
  }
  return 1;
}

void TlsStream::SkipQueueNotices() {
  for (char byte = 0; queue_notice_count_ < kMaxQueueNoticeCount; ++queue_notice_count_) {
    const ssize_t byte_count = recv(socket_, &byte, 1, MSG_PEEK);
    if (byte_count < 0 && errno == EAGAIN) return;
    if (byte_count <= 0 || byte != kQueueNotice) break;
    recv(socket_, &byte, 1, 0);
  }
  BIO* input = BIO_new_socket(socket_, BIO_NOCLOSE);
  MENDFS_CHECK(input != nullptr);
  SSL_set0_rbio(ssl_.get(), input);
  skips_queue_notices_ = false;
}

Result<bool> TlsStream::ContinueHandshake() {
  const auto fork_lock = DeferFork();
  if (skips_queue_notices_) SkipQueueNotices();
  const int return_value = SSL_do_handshake(ssl_.get());
  const Result<> status = return_value == 1 ? Result<>() : CheckFailure(return_value);
  Result<bool> is_sent = SendCiphertext();  // After a failure, this sends the alert.
  RETURN_IF_ERROR(status);
  if (!is_sent) return is_sent;
  if (!*is_sent) return MakeError(ENOBUFS, "the socket did not accept a handshake message");
  if (return_value != 1) return false;
  if (SSL_session_reused(ssl_.get()) != 1) return MakeError(EACCES, "the peer used no pre-shared key");
  return true;
}

void TlsStream::EnableReadAhead() {
  SSL_set_read_ahead(ssl_.get(), 1);
  SSL_set_default_read_buffer_len(ssl_.get(), kReadAheadBytes);
}

Result<ReadOutput> TlsStream::Read(std::span<char> output) {
  const std::lock_guard lock(transfer_mutex_);
  const auto fork_lock = DeferFork();  // An error or a key update takes global locks.
  size_t byte_count = 0;
  if (SSL_read_ex(ssl_.get(), output.data(), output.size(), &byte_count) != 1) {
    RETURN_IF_ERROR(CheckFailure(0));
    return ReadOutput{0, true};
  }
  // A record of the maximum size is usually followed by another.
  return ReadOutput{byte_count, byte_count < SSL3_RT_MAX_PLAIN_LENGTH && SSL_has_pending(ssl_.get()) == 0};
}

Result<bool> TlsStream::Write(SendQueue& queue) {
  const std::lock_guard lock(transfer_mutex_);
  while (true) {
    Result<bool> is_sent = SendCiphertext();
    if (is_sent != true || queue.GetSize() == 0) return is_sent;
    RETURN_IF_ERROR(Encrypt(queue));
  }
}

Result<> TlsStream::Encrypt(SendQueue& queue) {
  const auto fork_lock = DeferFork();
  if (records_under_key_ >= kMaxRecordsUnderKey) {
    MENDFS_CHECK(SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1);
    records_under_key_ = 0;
  }
  size_t remaining_bytes = std::min(queue.GetSize(), kMaxBatchBytes);
  ciphertext_.reserve(remaining_bytes + remaining_bytes / 32 + 64);  // A record adds 22 bytes.
  while (remaining_bytes > 0) {
    const std::string_view bytes = queue.GetSegments().front().GetView().substr(0, remaining_bytes);
    size_t byte_count = 0;
    if (SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &byte_count) != 1) {
      RETURN_IF_ERROR(CheckFailure(0));
      return MakeError(EPROTO, "the peer started another TLS handshake");
    }
    records_under_key_ += 1 + byte_count / SSL3_RT_MAX_PLAIN_LENGTH;
    remaining_bytes -= byte_count;
    queue.RemovePrefix(byte_count);
  }
  return {};
}

Result<bool> TlsStream::SendCiphertext() {
  if (ciphertext_.empty()) return true;
  const std::string_view bytes = std::string_view(ciphertext_).substr(sent_ciphertext_bytes_);
  ASSIGN_OR_RETURN(const size_t sent_bytes,
                   GetSentBytes(send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL)));
  sent_ciphertext_bytes_ += sent_bytes;
  if (sent_bytes < bytes.size()) return false;
  std::string().swap(ciphertext_);
  sent_ciphertext_bytes_ = 0;
  return true;
}

Result<> TlsStream::CheckFailure(int return_value) {
  const int system_error = errno;
  if (SSL_want_read(ssl_.get()) && BIO_should_retry(SSL_get_rbio(ssl_.get())) != 0) return {};
  const int kind = SSL_get_error(ssl_.get(), return_value);
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (kind == SSL_ERROR_SYSCALL && system_error != 0) return MakeError(system_error, "cannot receive");
  if (kind != SSL_ERROR_SSL) return MakeEndOfStreamError();
  switch (ERR_GET_REASON(error)) {
    case SSL_R_UNEXPECTED_EOF_WHILE_READING:
      return MakeEndOfStreamError();
    case SSL_R_BINDER_DOES_NOT_VERIFY:
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
      return MakeError(EACCES, "authentication failed: the two ends have different {} keys",
                       role_ == Role::kAdmin ? "admin" : "client");
    case SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC:
      return MakeError(kCorruptionCode, "a TLS record has a wrong authentication tag");
    // With no known identity, the acceptor looks for a certificate and has none.
    case SSL_R_NO_SHARED_CIPHER:
    case SSL_R_NO_SUITABLE_SIGNATURE_ALGORITHM:
    case SSL_R_SSLV3_ALERT_HANDSHAKE_FAILURE:
      return MakeError(
          EACCES, "authentication failed: the peer is not in cluster {:?}{}", options_.cluster_id,
          offered_identity_.empty() ? "" : fmt::format("; it has identity {:?}", offered_identity_));
    default:
      const char* reason = ERR_reason_error_string(error);
      return MakeError(EPROTO, "TLS failure: {}", reason == nullptr ? "unknown reason" : reason);
  }
}

}  // namespace mendfs
