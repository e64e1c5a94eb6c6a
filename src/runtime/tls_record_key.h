// The protection of TLS 1.3 records in one direction, with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2,
// 5.3, 7.2 and 7.3).
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/result.h"
#include "runtime/aes_gcm.h"

namespace mendfs {

inline constexpr size_t kTlsHeaderBytes = 5;
inline constexpr size_t kMaxTlsContentBytes = 16 * 1024;
// The header, the content type and the tag.
inline constexpr size_t kTlsOverheadBytes = kTlsHeaderBytes + 1 + AesGcm::kTagBytes;
inline constexpr size_t kMaxTlsRecordBytes = kMaxTlsContentBytes + kTlsOverheadBytes;
// Of the content of one record.
inline constexpr size_t kMaxTlsPartCount = 16;

enum class TlsContentType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

struct TlsContent {
  TlsContentType type = TlsContentType::kApplicationData;
  std::string_view bytes;
};

struct TrafficSecret {
  ~TrafficSecret();  // Erases the bytes.

  std::array<uint8_t, 32> bytes{};
};

// Returns the size of the record that `input` begins, with its header, or kTlsHeaderBytes if the header is
// incomplete. Fails with EPROTO if it is no protected record, or exceeds kMaxTlsRecordBytes.
Result<size_t> GetTlsRecordSize(std::string_view input);

class TlsRecordKey {
 public:
  explicit TlsRecordKey(const TrafficSecret& secret);

  // Under the current key.
  uint64_t GetRecordCount() const { return record_count_; }
  // Changes to the next traffic secret. It follows each KeyUpdate message.
  void UpdateKey();

  // Writes a record with the concatenation of `parts`, and returns its size.
  // REQUIRES: at most kMaxTlsPartCount parts, with at most kMaxTlsContentBytes together.
  size_t EncryptRecord(TlsContentType type, std::span<const std::string_view> parts, char* output);
  // Writes fewer than record.size() bytes to `output`, where the content then begins. Fails with
  // kCorruptionCode if the tag is wrong. REQUIRES: `record` has the size that GetTlsRecordSize returns.
  Result<TlsContent> DecryptRecord(std::string_view record, char* output);

 private:
  void DeriveKey();
  AesGcm::Nonce TakeNonce();

  TrafficSecret secret_;
  std::unique_ptr<AesGcm> cipher_;
  AesGcm::Nonce initialization_vector_{};
  uint64_t record_count_ = 0;
};

}  // namespace mendfs
