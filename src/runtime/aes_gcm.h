// AES-128-GCM, by intel-ipsec-mb or by OpenSSL. See journal/tls-records.md.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace mendfs {

// Not thread-safe.
class AesGcm {
 public:
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;
  static constexpr size_t kTagBytes = 16;

  virtual ~AesGcm() = default;
  // Writes the ciphertext of the concatenated `parts`, and then the tag.
  virtual void Encrypt(const Nonce& nonce, std::string_view associated_data,
                       std::span<const std::string_view> parts, char* output) = 0;
  // `input` ends with the tag. Returns false if that is wrong; `output` must then not be used.
  [[nodiscard]] virtual bool Decrypt(const Nonce& nonce, std::string_view associated_data,
                                     std::string_view input, char* output) = 0;
};

// Returns the fastest implementation for this processor.
std::unique_ptr<AesGcm> CreateAesGcm(const AesGcm::Key& key);
// Runs on every processor.
std::unique_ptr<AesGcm> CreateOpenSslAesGcm(const AesGcm::Key& key);

}  // namespace mendfs
