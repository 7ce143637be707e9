#include "fleet/planner/seal.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <sstream>
#include <string>

#include "base/check.h"

namespace pageferry::fleet {
namespace {

std::string mac_of(std::string_view bytes, const SealKey& key) {
  std::array<unsigned char, 32> mac{};
  PF_CHECK(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, key.data(), key.size(),
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), mac.data(),
                     mac.size(), nullptr) != nullptr);
  return {mac.begin(), mac.end()};
}

}  // namespace

SealKey derive_seal_key(std::string_view private_key) {
  std::string digest = "SHA256";
  std::string secret(private_key);
  std::string purpose = "pageferry intent seal 1";
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, purpose.data(), purpose.size()),
      OSSL_PARAM_construct_end()};
  EVP_KDF* hkdf = EVP_KDF_fetch(nullptr, "HKDF", nullptr);
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(hkdf);
  SealKey key{};
  PF_CHECK(EVP_KDF_derive(context, key.data(), key.size(), parameters) == 1);
  EVP_KDF_CTX_free(context);
  EVP_KDF_free(hkdf);
  return key;
}

std::string without_stray_spaces(std::string_view pem) {
  std::string plain;
  std::istringstream lines{std::string(pem)};
  for (std::string line; std::getline(lines >> std::ws, line);) {
    plain += line.substr(0, line.find_last_not_of(" \t\r") + 1) + "\n";
  }
  return plain;
}

v1::SealedIntent seal(const v1::Intent& intent, const SealKey& key) {
  v1::SealedIntent sealed;
  sealed.set_version(intent.version());
  sealed.set_intent(intent.SerializeAsString());
  sealed.set_seal(mac_of(sealed.intent(), key));
  return sealed;
}

std::optional<v1::Intent> unseal(const v1::SealedIntent& sealed, const SealKey& key) {
  std::string mac = mac_of(sealed.intent(), key);
  v1::Intent intent;
  bool is_ours = sealed.seal().size() == mac.size() &&
                 CRYPTO_memcmp(sealed.seal().data(), mac.data(), mac.size()) == 0;
  if (!is_ours || !intent.ParseFromString(sealed.intent())) return std::nullopt;
  return intent;
}

}  // namespace pageferry::fleet
