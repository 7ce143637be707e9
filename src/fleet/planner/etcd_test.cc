#include "fleet/planner/etcd.h"

#include <gtest/gtest.h>

namespace pageferry::fleet {
namespace {

bool are_split(const Membership& one, const Membership& other) {
  EXPECT_EQ(one.may_share_cluster_with(other), other.may_share_cluster_with(one));
  return !one.may_share_cluster_with(other);
}

TEST(Membership, ARestoredMemberIsOfAnotherCluster) {
  EXPECT_TRUE(are_split({7, 1, {1, 2, 3}}, {8, 3, {3}}));
  EXPECT_TRUE(are_split({7, 1}, {8, 3}));
}

TEST(Membership, AMemberThatWasForcedToGoOnAloneIsOfAnotherCluster) {
  EXPECT_TRUE(are_split({7, 1, {1, 2, 3}}, {7, 3, {3}}));
  EXPECT_TRUE(are_split({7, 1}, {7, 3, {3, 4, 5}}));
}

TEST(Membership, AChangeOfAThirdMemberOrAMissingListIsNoSplit) {
  EXPECT_FALSE(are_split({7, 1, {1, 2, 3}}, {7, 2, {1, 2, 3, 4}}));
  EXPECT_FALSE(are_split({7, 1, {1, 2, 3}}, {7, 2}));
}

}  // namespace
}  // namespace pageferry::fleet
