#include "runtime/aes_gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#ifdef MENDFS_USE_IPSEC_MB
#define LINUX  // Without it, the header does not align gcm_key_data.
#include <intel-ipsec-mb.h>
#endif

#include "base/result.h"
#include "runtime/fork_safety.h"

namespace mendfs {
namespace {

const uint8_t* ToBytes(std::string_view bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }
uint8_t* ToBytes(char* bytes) { return reinterpret_cast<uint8_t*>(bytes); }

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    const auto fork_lock = DeferFork();
    context_ = EVP_CIPHER_CTX_new();
    MENDFS_CHECK(context_ != nullptr &&
                 EVP_EncryptInit_ex(context_, EVP_aes_128_gcm(), nullptr, key.data(), nullptr) == 1);
  }
  OpenSslAesGcm(const OpenSslAesGcm&) = delete;
  ~OpenSslAesGcm() override {
    const auto fork_lock = DeferFork();
    EVP_CIPHER_CTX_free(context_);
  }

  void Encrypt(const Nonce& nonce, std::string_view associated_data, std::span<const std::string_view> parts,
               char* output) override {
    MENDFS_CHECK(EVP_EncryptInit_ex(context_, nullptr, nullptr, nullptr, nonce.data()) == 1);
    ProcessBytes(associated_data, nullptr);
    for (const std::string_view part : parts) {
      ProcessBytes(part, output);
      output += part.size();
    }
    int byte_count = 0;
    MENDFS_CHECK(EVP_EncryptFinal_ex(context_, ToBytes(output), &byte_count) == 1 &&
                 EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, output) == 1);
  }

  bool Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
               char* output) override {
    const auto fork_lock = DeferFork();  // An error can take global locks.
    const size_t size = input.size() - kTagBytes;
    MENDFS_CHECK(EVP_DecryptInit_ex(context_, nullptr, nullptr, nullptr, nonce.data()) == 1);
    ProcessBytes(associated_data, nullptr);
    ProcessBytes(input.substr(0, size), output);
    MENDFS_CHECK(EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes,
                                     const_cast<char*>(&input[size])) == 1);
    int byte_count = 0;
    return EVP_DecryptFinal_ex(context_, ToBytes(output + size), &byte_count) == 1;
  }

 private:
  // If `output` is null, `input` is associated data.
  void ProcessBytes(std::string_view input, char* output) {
    int byte_count = 0;
    MENDFS_CHECK(input.empty() ||
                 EVP_CipherUpdate(context_, ToBytes(output), &byte_count, ToBytes(input), input.size()) == 1);
  }

  EVP_CIPHER_CTX* context_ = nullptr;
};

#ifdef MENDFS_USE_IPSEC_MB

// The GCM calls only read the manager's table of functions, so all threads share it. It is never destroyed,
// because threads may run during exit.
IMB_MGR* GetIpsecManager() {
  const auto fork_lock = DeferFork();
  static IMB_MGR* const kManager = [] {
    IMB_MGR* manager = alloc_mb_mgr(0);
    MENDFS_CHECK(manager != nullptr);
    init_mb_mgr_auto(manager, nullptr);
    MENDFS_CHECK(manager->imb_errno == 0);
    return manager;
  }();
  return kManager;
}

class IpsecAesGcm final : public AesGcm {
 public:
  explicit IpsecAesGcm(const Key& key) { IMB_AES128_GCM_PRE(manager_, key.data(), &key_); }
  ~IpsecAesGcm() override { OPENSSL_cleanse(&key_, sizeof(key_)); }

  void Encrypt(const Nonce& nonce, std::string_view associated_data, std::span<const std::string_view> parts,
               char* output) override {
    gcm_context_data context;
    IMB_AES128_GCM_INIT(manager_, &key_, &context, nonce.data(), ToBytes(associated_data),
                        associated_data.size());
    for (const std::string_view part : parts) {
      IMB_AES128_GCM_ENC_UPDATE(manager_, &key_, &context, ToBytes(output), ToBytes(part), part.size());
      output += part.size();
    }
    IMB_AES128_GCM_ENC_FINALIZE(manager_, &key_, &context, ToBytes(output), kTagBytes);
  }

  bool Decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
               char* output) override {
    const size_t size = input.size() - kTagBytes;
    gcm_context_data context;
    std::array<uint8_t, kTagBytes> tag;
    IMB_AES128_GCM_DEC(manager_, &key_, &context, ToBytes(output), ToBytes(input), size, nonce.data(),
                       ToBytes(associated_data), associated_data.size(), tag.data(), tag.size());
    return CRYPTO_memcmp(tag.data(), &input[size], tag.size()) == 0;
  }

 private:
  gcm_key_data key_;
  IMB_MGR* manager_ = GetIpsecManager();
};

#endif

}  // namespace

std::unique_ptr<AesGcm> CreateAesGcm(const AesGcm::Key& key) {
#ifdef MENDFS_USE_IPSEC_MB
  // intel-ipsec-mb requires these, and QEMU's default processor lacks them.
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2"))
    return std::make_unique<IpsecAesGcm>(key);
#endif
  return CreateOpenSslAesGcm(key);
}

std::unique_ptr<AesGcm> CreateOpenSslAesGcm(const AesGcm::Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace mendfs
