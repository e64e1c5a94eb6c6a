// The record layer of TLS 1.3 after the handshake. It encrypts from the segments of a SendQueue and decrypts
// into the caller's buffer, so an idle stream holds only its keys. See journal/tls-records.md.
#pragma once

#include <atomic>
#include <cstddef>
#include <optional>
#include <string>

#include "runtime/byte_stream.h"
#include "runtime/tls_record_key.h"

namespace mendfs {

// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
inline constexpr uint64_t kMaxRecordsUnderKey = uint64_t{1} << 22U;

struct TrafficSecrets {
  TrafficSecret read_secret;
  TrafficSecret write_secret;
};

class TlsStream final : public ByteStream {
 public:
  // REQUIRES: no record has been sent or received under `secrets`.
  TlsStream(int socket, const TrafficSecrets& secrets, uint64_t max_records_under_key = kMaxRecordsUnderKey);

  // Until this call, Read takes one record from the socket and nothing beyond it, and Write begins a record
  // for each segment.
  void EnableBatching() { is_batching_ = true; }

  // Counts only bytes whose tag it has verified. Fails with kCorruptionCode on a wrong tag, and with EPROTO
  // on other invalid input. An error follows the valid bytes before it, and is permanent.
  Result<ReadOutput> Read(std::span<char> output) override;
  Result<bool> Write(SendQueue& queue) override;
  bool HasIncompleteRecord() const { return !incomplete_record_.empty(); }

 private:
  // Receives after the `size` bytes in `buffer`, and raises `size`. Returns true if the socket is drained.
  Result<bool> ReceiveCiphertext(std::span<char> buffer, size_t& size) const;
  // Consumes the complete records of `input`, and appends their data to the `byte_count` bytes of `output`.
  Result<> DecryptRecords(std::string_view& input, char* output, size_t& byte_count);
  Result<> HandleControlMessage(const TlsContent& content);
  // Return the number of bytes written to `output`.
  size_t EncryptBatch(SendQueue& queue, std::span<char> output);
  size_t EncryptDataRecord(SendQueue& queue, char* output);

  const int socket_;
  const uint64_t max_records_under_key_;
  bool is_batching_ = false;
  std::atomic<bool> is_key_update_requested_ = false;  // By the peer. Read and Write share nothing else.

  TlsRecordKey read_key_;
  std::string incomplete_record_;
  std::optional<Error> read_error_;

  TlsRecordKey write_key_;
  Buffer unsent_ciphertext_;
};

}  // namespace mendfs
