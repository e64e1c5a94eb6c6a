// The handshake of TLS 1.3 with external pre-shared keys and ephemeral key exchange, on OpenSSL.
#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <memory>
#include <string>

#include "base/network.h"
#include "runtime/network_options.h"
#include "runtime/tls_stream.h"

namespace mendfs {

enum class TlsSide : uint8_t { kConnector, kAcceptor };

// An acceptor sends this byte while the handshake waits in its queue. No TLS record starts with it.
inline constexpr char kQueueNotice = 0;
// Bounds the time for which an unauthenticated peer can delay a connector.
inline constexpr size_t kMaxQueueNoticeCount = 480;

// Frees OpenSSL's state of this thread. At the thread's exit that would take a global lock outside DeferFork.
void ReleaseTlsThreadState();

// The OpenSSL state that the handshakes of one network share.
class TlsContext {
 public:
  TlsContext();
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

 private:
  friend class TlsHandshake;

  std::unique_ptr<BIO_METHOD, void (*)(BIO_METHOD*)> append_method_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// The PSK identity is "mendfs/ROLE/CLUSTER_ID", so a handshake binds the role and the cluster to the key. A
// listener may have two keys for a role, so the connector names its key by a fingerprint in an extension.
class TlsHandshake {
 public:
  // `context` and `options` must outlive the handshake.
  TlsHandshake(const TlsContext& context, const NetworkOptions& options, int socket, TlsSide side);
  TlsHandshake(const TlsHandshake&) = delete;

  // Returns true when both ends are authenticated, and false if it needs more input. Fails with EACCES on a
  // wrong key or cluster id, and with EPROTO on input that is not TLS 1.3. Reads nothing beyond the
  // handshake.
  Result<bool> ContinueHandshake();
  // It has the header of a record, and waits for the bytes that the header announces.
  bool HasIncompleteRecord() const;
  size_t GetQueueNoticeCount() const { return queue_notice_count_; }
  // The key of the handshake.
  Role GetRole() const { return role_; }
  bool UsesSecondKey() const { return uses_second_key_; }
  // REQUIRES: the handshake is complete.
  const TrafficSecrets& GetSecrets() const { return secrets_; }

 private:
  friend class TlsContext;

  static int SelectKey(SSL* ssl, const EVP_MD* digest, const unsigned char** identity, size_t* identity_bytes,
                       SSL_SESSION** session);
  static int AddFingerprint(SSL* ssl, unsigned type, unsigned context, const unsigned char** bytes,
                            size_t* byte_count, X509* certificate, size_t chain_index, int* alert,
                            void* argument);
  static int ReadFingerprint(SSL* ssl, int* alert, void* argument);
  static int FindKey(SSL* ssl, const unsigned char* identity, size_t identity_bytes, SSL_SESSION** session);
  static void StoreSecret(const SSL* ssl, const char* key_log_line);

  // Passes the socket to OpenSSL once its next input is no kQueueNotice.
  void SkipQueueNotices();
  // Interprets the return value of a failed OpenSSL call. Success means that the call needs more input.
  Result<> CheckFailure(int return_value);

  const NetworkOptions& options_;
  int socket_;
  Role role_;
  bool uses_second_key_ = false;
  std::string fingerprint_;  // Of the connector's key.
  bool skips_queue_notices_;
  size_t queue_notice_count_ = 0;
  std::string identity_;          // Empty on the accepting side until the peer has named a known key.
  std::string offered_identity_;  // On the accepting side, for the error of a failed handshake.
  std::string output_;
  TrafficSecrets secrets_;
  size_t secret_count_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace mendfs
