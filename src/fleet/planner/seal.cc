#include "fleet/planner/seal.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>

#include "base/check.h"

namespace pageferry::fleet {
namespace {

std::string mac_of(std::string_view bytes, std::string_view secret) {
  std::array<unsigned char, 32> mac{};
  PF_CHECK(EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA256", nullptr, secret.data(), secret.size(),
                     reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), mac.data(),
                     mac.size(), nullptr) != nullptr);
  return {mac.begin(), mac.end()};
}

}  // namespace

v1::SealedIntent seal(const v1::Intent& intent, std::string_view secret) {
  v1::SealedIntent sealed;
  sealed.set_version(intent.version());
  sealed.set_intent(intent.SerializeAsString());
  sealed.set_seal(mac_of(sealed.intent(), secret));
  return sealed;
}

std::optional<v1::Intent> unseal(const v1::SealedIntent& sealed, std::string_view secret) {
  std::string mac = mac_of(sealed.intent(), secret);
  v1::Intent intent;
  bool is_ours = sealed.seal().size() == mac.size() &&
                 CRYPTO_memcmp(sealed.seal().data(), mac.data(), mac.size()) == 0;
  if (!is_ours || !intent.ParseFromString(sealed.intent())) return std::nullopt;
  return intent;
}

}  // namespace pageferry::fleet
