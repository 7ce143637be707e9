#include "fleet/planner/seal.h"

#include <gtest/gtest.h>

namespace pageferry::fleet {
namespace {

TEST(Seal, AHostCannotWriteAnIntent) {
  v1::Intent intent;
  intent.set_version(7);
  v1::SealedIntent sealed = seal(intent, "secret");
  EXPECT_EQ(unseal(sealed, "secret").value().version(), 7);
  EXPECT_FALSE(unseal(sealed, "another cell's"));

  (*intent.mutable_marks())["victim"].set_drain(true);
  sealed.set_intent(intent.SerializeAsString());
  EXPECT_FALSE(unseal(sealed, "secret"));
  sealed.clear_seal();
  EXPECT_FALSE(unseal(sealed, "secret"));
}

}  // namespace
}  // namespace pageferry::fleet
