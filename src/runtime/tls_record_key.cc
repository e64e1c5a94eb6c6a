#include "runtime/tls_record_key.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <string>

#include "runtime/fork_safety.h"

namespace mendfs {
namespace {

// Every protected record has the type of application data and the version of TLS 1.2. Its length follows.
constexpr std::string_view kTlsHeaderPrefix = "\x17\x03\x03";

// HKDF-Expand-Label with an empty context. Up to 32 bytes are one block of HKDF, which is one HMAC.
void ExpandLabel(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output) {
  const std::string full_label = fmt::format("tls13 {}", label);
  const std::string input = std::string{0, char(output.size()), char(full_label.size())} + full_label +
                            std::string{/*context size*/ 0, /*block index*/ 1};
  TrafficSecret block;
  const auto fork_lock = DeferFork();
  MENDFS_CHECK(output.size() <= block.bytes.size() &&
               HMAC(EVP_sha256(), secret.bytes.data(), secret.bytes.size(),
                    reinterpret_cast<const uint8_t*>(input.data()), input.size(), block.bytes.data(),
                    nullptr) != nullptr);
  std::copy_n(block.bytes.begin(), output.size(), output.begin());
}

}  // namespace

TrafficSecret::~TrafficSecret() { OPENSSL_cleanse(bytes.data(), bytes.size()); }

Result<size_t> GetTlsRecordSize(std::string_view input) {
  if (input.size() < kTlsHeaderBytes) return kTlsHeaderBytes;
  if (!input.starts_with(kTlsHeaderPrefix))
    return MakeError(EPROTO, "TLS failure: the input is no protected TLS 1.3 record");
  const size_t size =
      kTlsHeaderBytes +
      boost::endian::load_big_u16(reinterpret_cast<const uint8_t*>(&input[kTlsHeaderPrefix.size()]));
  if (size < kTlsOverheadBytes || size > kMaxTlsRecordBytes) {
    return MakeError(EPROTO, "TLS failure: a record has {} bytes; the range is {} to {}", size,
                     kTlsOverheadBytes, kMaxTlsRecordBytes);
  }
  return size;
}

TlsRecordKey::TlsRecordKey(const TrafficSecret& secret) : secret_(secret) { DeriveKey(); }

void TlsRecordKey::UpdateKey() {
  ExpandLabel(secret_, "traffic upd", secret_.bytes);
  DeriveKey();
}

void TlsRecordKey::DeriveKey() {
  AesGcm::Key key;
  ExpandLabel(secret_, "key", key);
  cipher_ = CreateAesGcm(key);
  OPENSSL_cleanse(key.data(), key.size());
  ExpandLabel(secret_, "iv", initialization_vector_);
  record_count_ = 0;
}

AesGcm::Nonce TlsRecordKey::TakeNonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  uint8_t* suffix = &nonce[nonce.size() - sizeof(record_count_)];
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count_++);
  return nonce;
}

size_t TlsRecordKey::EncryptRecord(TlsContentType type, std::span<const std::string_view> parts,
                                   char* output) {
  size_t size = kTlsOverheadBytes;
  for (const std::string_view part : parts) size += part.size();
  MENDFS_CHECK(size <= kMaxTlsRecordBytes && parts.size() <= kMaxTlsPartCount);
  std::array<std::string_view, kMaxTlsPartCount + 1> plaintext;
  std::ranges::copy(parts, plaintext.begin());
  plaintext[parts.size()] = {reinterpret_cast<const char*>(&type), sizeof(type)};
  boost::endian::store_big_u16(reinterpret_cast<uint8_t*>(std::ranges::copy(kTlsHeaderPrefix, output).out),
                               size - kTlsHeaderBytes);
  cipher_->Encrypt(TakeNonce(), {output, kTlsHeaderBytes}, std::span(plaintext).first(parts.size() + 1),
                   output + kTlsHeaderBytes);
  return size;
}

Result<TlsContent> TlsRecordKey::DecryptRecord(std::string_view record, char* output) {
  if (!cipher_->Decrypt(TakeNonce(), record.substr(0, kTlsHeaderBytes), record.substr(kTlsHeaderBytes),
                        output))
    return MakeError(kCorruptionCode, "a TLS record has a wrong authentication tag");
  const std::string_view plaintext(output, record.size() - kTlsHeaderBytes - AesGcm::kTagBytes);
  const size_t type_offset = plaintext.find_last_not_of('\0');  // The padding follows the type.
  if (type_offset == std::string_view::npos)
    return MakeError(EPROTO, "TLS failure: a record has no content type");
  return TlsContent{static_cast<TlsContentType>(plaintext[type_offset]), plaintext.substr(0, type_offset)};
}

}  // namespace mendfs
