#include "agent/config/link_rate.h"

#include <gmock/gmock.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

class LinkRateTest : public testing::Test {
 protected:
  void add(const std::string& name, int mbit, int mtu = 1500) {
    net_.write(name + "/speed", std::to_string(mbit));
    net_.write(name + "/mtu", std::to_string(mtu));
  }
  void add_card(const std::string& name, int mbit, int mtu = 1500) {
    add(name, mbit, mtu);
    net_.write(name + "/device", "");
  }
  void stack(const std::string& upper, const std::string& lower) {
    std::filesystem::create_directory_symlink("../" + lower, net_ / upper / ("lower_" + lower));
  }
  double gbit_of(const std::vector<std::string>& names) const {
    return rate_of(names, net_.path()).as_gbit();
  }

  ScratchDir net_;
};

TEST_F(LinkRateTest, IsThePayloadOfTheCard) {
  add_card("plain", 10'000);
  add_card("jumbo", 100'000, 9000);
  EXPECT_NEAR(gbit_of({"plain"}), 9.41, 0.01);
  EXPECT_NEAR(gbit_of({"jumbo", "jumbo"}), 99.0, 0.01);
}

TEST_F(LinkRateTest, AVlanOnABondCountsAsOnePort) {
  add_card("left", 40'000);
  add_card("right", 40'000);
  add("bond", 80'000);
  add("vlan", 80'000);
  stack("bond", "left");
  stack("bond", "right");
  stack("vlan", "bond");
  EXPECT_NEAR(gbit_of({"vlan"}), 37.66, 0.01);
}

TEST_F(LinkRateTest, SpeedsThatAreMadeUpOrUnknownDoNotCount) {
  add("veth", 10'000);
  add_card("virtio", -1);
  EXPECT_EQ(gbit_of({"veth", "virtio", "gone"}), 25);
}

TEST_F(LinkRateTest, AmongSeveralItIsTheNearestToTheUsual) {
  add_card("management", 1000);
  add_card("storage", 10'000);
  add_card("tenants", 100'000);
  EXPECT_NEAR(gbit_of({"management", "storage"}), 9.41, 0.01);
  EXPECT_EQ(gbit_of({"storage", "tenants"}), 25);
  add_card("jumbo", 100'000, 9000);
  EXPECT_NEAR(gbit_of({"jumbo", "tenants"}), 94.15, 0.01);
}

TEST(Interfaces, AreThoseWithTheAddress) {
  EXPECT_THAT(interfaces_for("127.0.0.1"), testing::ElementsAre("lo"));
  EXPECT_THAT(interfaces_for("0.0.0.0"), testing::Contains("lo"));
  EXPECT_THAT(interfaces_for("192.0.2.77"), testing::IsEmpty());
}

}  // namespace
}  // namespace pageferry
