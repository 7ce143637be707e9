#include "net/fast_gcm.h"

#include <random>

#include "net/openssl.h"
#include "net/testing.h"

namespace pageferry::test {
namespace {

using Bytes = std::vector<uint8_t>;
constexpr int kTagBytes = 16;

Bytes random_bytes(size_t size) {
  static std::mt19937 dice(1);
  Bytes bytes(size);
  for (auto& byte : bytes) byte = dice();
  return bytes;
}

// Drives a cipher as OpenSSL's record layer does: in place, with the tag after the text.
class Gcm {
 public:
  Gcm(OSSL_LIB_CTX* library, const char* provider, const Bytes& key) {
    EVP_CIPHER* cipher = EVP_CIPHER_fetch(library, "AES-128-GCM", provider);
    PF_CHECK(cipher && EVP_CipherInit_ex(context_, cipher, nullptr, key.data(), nullptr, 1));
    EVP_CIPHER_free(cipher);
  }
  ~Gcm() { EVP_CIPHER_CTX_free(context_); }

  std::optional<Bytes> seal(const uint8_t* nonce, const Bytes& header, Bytes text) {
    size_t size = text.size();
    text.resize(size + kTagBytes);
    if (!EVP_EncryptInit_ex(context_, nullptr, nullptr, nullptr, nonce) || !run(header, text) ||
        !EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, kTagBytes, &text[size])) {
      return std::nullopt;
    }
    return text;
  }

  std::optional<Bytes> open(const uint8_t* nonce, const Bytes& header, Bytes text) {
    size_t size = text.size() - kTagBytes;
    if (!EVP_DecryptInit_ex(context_, nullptr, nullptr, nullptr, nonce) ||
        !EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, kTagBytes, &text[size]) ||
        !run(header, text)) {
      return std::nullopt;
    }
    text.resize(size);
    return text;
  }

  bool open_without_tag(const uint8_t* nonce, const Bytes& header, Bytes text) {
    return EVP_DecryptInit_ex(context_, nullptr, nullptr, nullptr, nonce) && run(header, text);
  }

 private:
  bool run(const Bytes& header, Bytes& text) {
    int count = 0;
    return EVP_CipherUpdate(context_, nullptr, &count, header.data(), header.size()) &&
           EVP_CipherUpdate(context_, text.data(), &count, text.data(), text.size() - kTagBytes) &&
           EVP_CipherFinal_ex(context_, text.data() + count, &count);
  }

  EVP_CIPHER_CTX* context_ = EVP_CIPHER_CTX_new();
};

class FastGcm : public testing::Test {
 protected:
  void SetUp() override {
    if (EVP_default_properties_is_fips_enabled(nullptr) || !__builtin_cpu_supports("aes")) {
      GTEST_SKIP() << "OpenSSL's own cipher is used on this host";
    }
    fast_.emplace(fast_gcm_library(), "provider=pageferry", key_);
  }

  Bytes key_ = random_bytes(16);
  Bytes nonce_ = random_bytes(12);
  Bytes header_ = random_bytes(5);
  std::optional<Gcm> fast_;
};

TEST_F(FastGcm, AgreesWithOpenSslAtEveryRecordSize) {
  Gcm reference(nullptr, nullptr, key_);
  for (size_t size = 1; size <= Stream::kRecordBytes + 256; ++size) {
    Bytes nonce = random_bytes(12);
    Bytes text = random_bytes(size);
    Bytes sealed = reference.seal(nonce.data(), header_, text).value();
    ASSERT_TRUE(fast_->seal(nonce.data(), header_, text) == sealed) << size;
    ASSERT_TRUE(fast_->open(nonce.data(), header_, sealed) == text) << size;
  }
}

TEST_F(FastGcm, RefusesEveryFlippedBit) {
  Bytes sealed = fast_->seal(nonce_.data(), header_, random_bytes(300)).value();
  for (Bytes* part : {&nonce_, &header_, &sealed}) {
    for (size_t bit = 0; bit < 8 * part->size(); ++bit) {
      (*part)[bit / 8] ^= 1 << bit % 8;
      ASSERT_FALSE(fast_->open(nonce_.data(), header_, sealed));
      (*part)[bit / 8] ^= 1 << bit % 8;
    }
  }
  EXPECT_TRUE(fast_->open(nonce_.data(), header_, sealed));
}

TEST_F(FastGcm, AnEarlierTagDoesNotVouchForAMessage) {
  Bytes sealed = fast_->seal(nonce_.data(), header_, random_bytes(10)).value();
  EXPECT_FALSE(fast_->open_without_tag(nonce_.data(), header_, sealed));
  EXPECT_TRUE(fast_->open(nonce_.data(), header_, sealed));
  EXPECT_FALSE(fast_->open_without_tag(nonce_.data(), header_, sealed));
}

TEST_F(FastGcm, EachMessageNeedsANonce) {
  EXPECT_TRUE(fast_->seal(nonce_.data(), header_, random_bytes(10)));
  EXPECT_FALSE(fast_->seal(nullptr, header_, random_bytes(10)));
}

}  // namespace
}  // namespace pageferry::test
