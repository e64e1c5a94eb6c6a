// TLS 1.3 with external pre-shared keys and ephemeral key exchange, on OpenSSL.
#pragma once

#include <openssl/ssl.h>

#include <cstddef>
#include <memory>
#include <mutex>
#include <string>

#include "base/network.h"
#include "runtime/byte_stream.h"
#include "runtime/network_options.h"

namespace mendfs {

enum class TlsSide : uint8_t { kConnector, kAcceptor };

// An acceptor sends this byte while the handshake waits in its queue. No TLS record starts with it.
inline constexpr char kQueueNotice = 0;
// Bounds the time for which an unauthenticated peer can delay a connector.
inline constexpr size_t kMaxQueueNoticeCount = 480;

// Frees OpenSSL's state of this thread. At the thread's exit that would take a global lock outside DeferFork.
void ReleaseTlsThreadState();

// The OpenSSL state that the streams of one network share.
class TlsContext {
 public:
  TlsContext();
  TlsContext(const TlsContext&) = delete;
  ~TlsContext();

 private:
  friend class TlsStream;

  std::unique_ptr<BIO_METHOD, void (*)(BIO_METHOD*)> append_method_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// The PSK identity is "mendfs/ROLE/CLUSTER_ID", so a handshake binds the role and the cluster to the key. A
// listener may have two keys for a role, so the connector names its key by a fingerprint in an extension.
class TlsStream final : public ByteStream {
 public:
  // `context` and `options` must outlive the stream.
  TlsStream(const TlsContext& context, const NetworkOptions& options, int socket, TlsSide side);

  // Returns true when both ends are authenticated, and false if it needs more input. Fails with EACCES on a
  // wrong key or cluster id, and with EPROTO on input that is not TLS 1.3.
  Result<bool> ContinueHandshake();
  size_t GetQueueNoticeCount() const { return queue_notice_count_; }
  // The key of the handshake.
  Role GetRole() const { return role_; }
  bool UsesSecondKey() const { return uses_second_key_; }
  // Until this call, Read takes nothing from the socket beyond the record that it returns.
  void EnableReadAhead();

  Result<ReadOutput> Read(std::span<char> output) override;
  Result<bool> Write(SendQueue& queue) override;

 private:
  friend class TlsContext;

  static int SelectKey(SSL* ssl, const EVP_MD* digest, const unsigned char** identity, size_t* identity_bytes,
                       SSL_SESSION** session);
  static int AddFingerprint(SSL* ssl, unsigned type, unsigned context, const unsigned char** bytes,
                            size_t* byte_count, X509* certificate, size_t chain_index, int* alert,
                            void* argument);
  static int ReadFingerprint(SSL* ssl, int* alert, void* argument);
  static int FindKey(SSL* ssl, const unsigned char* identity, size_t identity_bytes, SSL_SESSION** session);

  // Passes the socket to OpenSSL once its next input is no kQueueNotice.
  void SkipQueueNotices();
  Result<> Encrypt(SendQueue& queue);
  Result<bool> SendCiphertext();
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
  std::string ciphertext_;
  size_t sent_ciphertext_bytes_ = 0;
  size_t records_under_key_ = 0;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::mutex transfer_mutex_;  // OpenSSL cannot read and write concurrently.
};

}  // namespace mendfs
