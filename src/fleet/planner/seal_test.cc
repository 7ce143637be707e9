#include "fleet/planner/seal.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace pageferry::fleet {
namespace {

TEST(Seal, AHostCannotWriteAnIntent) {
  SealKey key = derive_seal_key("secret");
  v1::Intent intent;
  intent.set_version(7);
  v1::SealedIntent sealed = seal(intent, key);
  EXPECT_EQ(unseal(sealed, key).value().version(), 7);
  EXPECT_FALSE(unseal(sealed, derive_seal_key("another cell's")));

  (*intent.mutable_marks())["victim"].set_drain(true);
  sealed.set_intent(intent.SerializeAsString());
  EXPECT_FALSE(unseal(sealed, key));
  sealed.clear_seal();
  EXPECT_FALSE(unseal(sealed, key));
}

// The answer is from RFC 5869's steps, worked with Python's hmac.
TEST(Seal, UsesADerivedKeyAndNotThePrivateKeyItself) {
  v1::Intent intent;
  intent.set_version(7);
  std::string mac = seal(intent, derive_seal_key("secret")).seal();
  std::vector<unsigned char> bytes(mac.begin(), mac.end());
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(bytes, "")),
            "893e09a2434527a671422a0ac969a1c88108b460918ae7f2df5348589f0312f0");
}

}  // namespace
}  // namespace pageferry::fleet
