#include "net/gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

namespace pageferry {
namespace {

using Bytes = std::vector<uint8_t>;

constexpr std::array<uint8_t, 16> kKey{1, 2, 3};
constexpr std::array<uint8_t, 12> kNonce{4, 5, 6};
constexpr std::array<uint8_t, 5> kHeader{23, 3, 3};
constexpr size_t kTagBytes = 16;

// The ciphertext, and then its tag.
Bytes sealed_by_openssl(const Bytes& plain) {
  Bytes sealed(plain.size() + kTagBytes);
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  int count = 0;
  EVP_EncryptInit_ex(cipher, EVP_aes_128_gcm(), nullptr, kKey.data(), kNonce.data());
  EVP_EncryptUpdate(cipher, nullptr, &count, kHeader.data(), kHeader.size());
  EVP_EncryptUpdate(cipher, sealed.data(), &count, plain.data(), static_cast<int>(plain.size()));
  EVP_EncryptFinal_ex(cipher, sealed.data(), &count);
  EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kTagBytes, &sealed[plain.size()]);
  EVP_CIPHER_CTX_free(cipher);
  return sealed;
}

void expect_to_agree(const Gcm& gcm, const Bytes& plain, size_t split) {
  SCOPED_TRACE(testing::Message() << gcm.instructions << ", " << split << " of " << plain.size());
  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  gcm.expand_key(kKey.data(), &key);
  Bytes sealed(plain.size() + kTagBytes), opened(plain.size()), tag(kTagBytes);
  gcm.begin(&key, &message, kNonce.data(), kHeader.data(), kHeader.size());
  gcm.seal_part(&key, &message, sealed.data(), plain.data(), split);
  gcm.seal_part(&key, &message, &sealed[split], &plain[split], plain.size() - split);
  gcm.finish_sealing(&key, &message, &sealed[plain.size()], kTagBytes);
  ASSERT_EQ(sealed, sealed_by_openssl(plain));
  gcm.open(&key, &message, opened.data(), sealed.data(), plain.size(), kNonce.data(),
           kHeader.data(), kHeader.size(), tag.data(), kTagBytes);
  ASSERT_EQ(opened, plain);
  ASSERT_EQ(tag, Bytes(sealed.end() - kTagBytes, sealed.end()));
}

TEST(Gcm, EveryUsableSetAgreesWithOpenSslAtAnyLengthAndSplit) {
  if (Gcm::usable().empty()) GTEST_SKIP() << "this processor has no AES instructions";
  std::mt19937 random(1);
  for (size_t length = 1; length <= 16385 && !HasFailure(); length += length < 1100 ? 1 : 15) {
    Bytes plain(length);
    std::ranges::generate(plain, std::ref(random));
    for (const Gcm& gcm : Gcm::usable()) expect_to_agree(gcm, plain, random() % length);
  }
}

}  // namespace
}  // namespace pageferry
