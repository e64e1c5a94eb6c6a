#include "runtime/tls_handshake.h"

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

// A BIO that appends to the std::string in its data pointer. A socket BIO could raise SIGPIPE.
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
  SSL_CTX_set_keylog_callback(context, TlsHandshake::StoreSecret);
  SSL_CTX_set_psk_use_session_callback(context, TlsHandshake::SelectKey);
  SSL_CTX_set_psk_find_session_callback(context, TlsHandshake::FindKey);
  SSL_CTX_set_client_hello_cb(context, TlsHandshake::ReadFingerprint, nullptr);
  MENDFS_CHECK(SSL_CTX_add_custom_ext(context, kFingerprintExtensionType, SSL_EXT_CLIENT_HELLO,
                                      TlsHandshake::AddFingerprint, nullptr, nullptr, nullptr, nullptr) == 1);
}

TlsHandshake::TlsHandshake(const TlsContext& context, const NetworkOptions& options, int socket, TlsSide side)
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
  BIO_set_data(output, &output_);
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

int TlsHandshake::SelectKey(SSL* ssl, const EVP_MD*, const unsigned char** identity, size_t* identity_bytes,
                            SSL_SESSION** session) {
  const auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  *identity = reinterpret_cast<const unsigned char*>(handshake.identity_.data());
  *identity_bytes = handshake.identity_.size();
  *session = CreateKeySession(ssl, *GetKey(handshake.options_, handshake.role_));
  return 1;
}

int TlsHandshake::AddFingerprint(SSL* ssl, unsigned, unsigned, const unsigned char** bytes,
                                 size_t* byte_count, X509*, size_t, int*, void*) {
  const auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  *bytes = reinterpret_cast<const unsigned char*>(handshake.fingerprint_.data());
  *byte_count = handshake.fingerprint_.size();
  return 1;
}

// OpenSSL calls FindKey before it parses custom extensions.
int TlsHandshake::ReadFingerprint(SSL* ssl, int*, void*) {
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  const unsigned char* bytes = nullptr;
  size_t byte_count = 0;
  if (SSL_client_hello_get0_ext(ssl, kFingerprintExtensionType, &bytes, &byte_count) == 1)
    handshake.fingerprint_.assign(bytes, bytes + std::min(byte_count, kFingerprintBytes));
  return SSL_CLIENT_HELLO_SUCCESS;
}

// Only the first known identity is answered, so `role_` is always the role of the key that OpenSSL verifies.
int TlsHandshake::FindKey(SSL* ssl, const unsigned char* identity, size_t identity_bytes,
                          SSL_SESSION** session) {
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  const std::string_view offered(reinterpret_cast<const char*>(identity), identity_bytes);
  *session = nullptr;
  handshake.offered_identity_ = offered.substr(0, 2 * kMaxClusterIdBytes);
  if (!handshake.identity_.empty() && offered != handshake.identity_) return 1;
  for (const Role role : {Role::kClient, Role::kAdmin}) {
    const std::optional<SecretKey>& key = GetKey(handshake.options_, role);
    if (!key || offered != FormatIdentity(handshake.options_, role)) continue;
    handshake.role_ = role;
    handshake.identity_ = offered;
    const std::optional<SecretKey>& second_key =
        role == Role::kAdmin ? handshake.options_.second_admin_key : handshake.options_.second_client_key;
    handshake.uses_second_key_ =
        second_key && second_key != key && handshake.fingerprint_ == ComputeFingerprint(*second_key);
    *session = CreateKeySession(ssl, handshake.uses_second_key_ ? *second_key : *key);
  }
  return 1;
}

// The line is "LABEL CLIENT_RANDOM SECRET", the last two in hexadecimal.
void TlsHandshake::StoreSecret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  const bool is_client_secret = line.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!is_client_secret && !line.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& handshake = *static_cast<TlsHandshake*>(SSL_get_app_data(ssl));
  const bool is_server = SSL_is_server(ssl) == 1;
  TrafficSecret& secret =
      is_client_secret == is_server ? handshake.secrets_.read_secret : handshake.secrets_.write_secret;
  size_t byte_count = 0;
  MENDFS_CHECK(OPENSSL_hexstr2buf_ex(secret.bytes.data(), secret.bytes.size(), &byte_count,
                                     key_log_line + line.rfind(' ') + 1, '\0') == 1 &&
               byte_count == secret.bytes.size());
  ++handshake.secret_count_;
}

void TlsHandshake::SkipQueueNotices() {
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

Result<bool> TlsHandshake::ContinueHandshake() {
  const auto fork_lock = DeferFork();
  if (skips_queue_notices_) SkipQueueNotices();
  const int return_value = SSL_do_handshake(ssl_.get());
  const Result<> status = return_value == 1 ? Result<>() : CheckFailure(return_value);
  // After a failure, this sends the alert.
  const std::string output = std::exchange(output_, {});
  const Result<size_t> sent_bytes =
      output.empty() ? 0 : GetSentBytes(send(socket_, output.data(), output.size(), MSG_NOSIGNAL));
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(sent_bytes);
  if (*sent_bytes < output.size()) return MakeError(ENOBUFS, "the socket did not accept a handshake message");
  if (return_value != 1) return false;
  if (SSL_session_reused(ssl_.get()) != 1) return MakeError(EACCES, "the peer used no pre-shared key");
  MENDFS_CHECK(secret_count_ == 2);
  return true;
}

bool TlsHandshake::HasIncompleteRecord() const {
  return std::string_view(SSL_rstate_string(ssl_.get())) == "RB";
}

Result<> TlsHandshake::CheckFailure(int return_value) {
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
