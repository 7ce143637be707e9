#include "agent/host/records/acquaintances.h"

#include <gtest/gtest.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

PeerChain chain_of(const char* name, uint8_t digest, int expiry) {
  return {{digest, 0, 255}, name, std::chrono::sys_seconds(std::chrono::seconds(expiry))};
}

TEST(Acquaintances, TheNextAgentKnowsAChainAndItsRenewalOnlyForTheirMigration) {
  ScratchDir dir;
  Acquaintances(dir / "vmm.sock").note({7}, chain_of("a", 1, 100));
  const Acquaintances next(dir / "vmm.sock");
  EXPECT_TRUE(next.knows({7}, chain_of("a", 1, 100)));
  EXPECT_TRUE(next.knows({7}, chain_of("a", 2, 101)));
  EXPECT_FALSE(next.knows({8}, chain_of("a", 1, 100)));
  EXPECT_FALSE(next.knows_from_any(chain_of("a", 2, 100)));
  EXPECT_FALSE(next.knows_from_any(chain_of("b", 2, 101)));
}

TEST(Acquaintances, TheOldestIsForgottenAlsoAcrossARestart) {
  ScratchDir dir;
  const PeerChain chain = chain_of("a", 1, 100);
  Acquaintances(dir / "vmm.sock").note({5000}, chain);
  Acquaintances next(dir / "vmm.sock");
  for (uint64_t id = 1; id <= Acquaintances::kKept; ++id) next.note({id}, chain);
  const Acquaintances last(dir / "vmm.sock");
  EXPECT_FALSE(last.knows({5000}, chain));
  EXPECT_TRUE(last.knows({1}, chain));
}

}  // namespace
}  // namespace pageferry
