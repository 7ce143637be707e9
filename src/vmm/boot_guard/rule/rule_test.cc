#include "vmm/boot_guard/rule/rule.h"

#include <gmock/gmock.h>

#include <map>

namespace pageferry::boot_rule {
namespace {

using testing::HasSubstr;
using vmm::Departure;
using enum Departure::Refuses;

std::string refusal(const auto& result) { return result ? "" : result.error().message; }

Departure left_for(const std::string& host, Departure::Refuses refuses = kUnlessDenied) {
  return {.move = "to " + host, .peer = host, .address = host, .refuses = refuses};
}

Presence with_record(std::optional<Departure> left) { return {.left = std::move(left)}; }

// A host that is not among them is silent.
struct Hosts final : OtherHosts {
  std::map<std::string, Presence> by_address;
  std::vector<std::string> told_of_circle;

  Answer ask(const Referral& host) override { return ask_again(host, {}); }
  Answer ask_again(const Referral& host, const std::optional<std::string>& circle) override {
    if (circle) told_of_circle.push_back(host.peer);
    if (!by_address.contains(host.address)) return {.why = "no answer"};
    return answer(by_address.at(host.address));
  }
  bool is_out_of_time() const override { return false; }
};

const Boot kBoot{.vm = "db", .vmm = 1};

TEST(BootRuleTest, AMoveRefusesABootWhileSomethingMayHoldItsCopy) {
  auto judge = [](const Notice& notice, const Boot& boot = kBoot) {
    return refusal(check_notices(boot, {&notice, 1}));
  };
  EXPECT_THAT(judge({.has_holder = true, .vmm_lives = true}), HasSubstr("still holds db"));
  EXPECT_THAT(judge({.has_holder = true}), HasSubstr("is still open"));
  EXPECT_THAT(judge({.counts_without_holder = true}), HasSubstr("is still open"));
  EXPECT_THAT(judge({.has_ended = true, .has_holder = true, .vmm_lives = true}),
              HasSubstr("already attached"));
  EXPECT_EQ(judge({}), "");
  EXPECT_EQ(judge({.has_ended = true, .has_holder = true}), "");
  EXPECT_EQ(judge({.holder = kBoot.vmm, .has_holder = true, .vmm_lives = true}), "");

  const Boot begun{.vm = "db", .vmm = 1, .may_have_begun = true};
  EXPECT_EQ(judge({.has_holder = true}, begun), "");
  EXPECT_THAT(judge({.is_handed_over = true, .has_holder = true}, begun), HasSubstr("handed over"));
}

TEST(BootRuleTest, SilenceRefusesOnlyAVmThatNoFenceGuards) {
  Hosts silent;
  for (OtherHosts* hosts : std::initializer_list<OtherHosts*>{&silent, nullptr}) {
    EXPECT_TRUE(check_departure(kBoot, left_for("b", kIfItRuns), hosts));
    EXPECT_TRUE(check_departure(kBoot, left_for("b", kUnlessFenced), hosts));
    EXPECT_FALSE(check_departure({.is_unfenced = true}, left_for("b", kUnlessFenced), hosts));
    EXPECT_FALSE(check_departure(kBoot, left_for("b"), hosts));
    EXPECT_TRUE(check_departure({.ticket = {7}}, left_for("b"), hosts));  // It is another VM.
  }
}

TEST(BootRuleTest, AFirmRecordRefusesWhateverTheOtherHostSays) {
  Hosts hosts;
  hosts.by_address["b"] = with_record({});
  EXPECT_TRUE(check_departure(kBoot, left_for("b"), &hosts));
  EXPECT_THAT(refusal(check_departure(kBoot, left_for("b", kAlways), &hosts)),
              HasSubstr("a boot has been refused here since"));
}

TEST(BootRuleTest, TheSearchFollowsTheVmToItsLastHost) {
  Hosts hosts;
  auto judge = [&] { return refusal(check_departure(kBoot, left_for("b"), &hosts)); };
  hosts.by_address["b"] = with_record(left_for("c"));
  EXPECT_THAT(judge(), HasSubstr("was sent to c, which has not ruled that out"));
  hosts.by_address["c"] = {.runs = true};
  EXPECT_THAT(judge(), HasSubstr("would run twice: it has moved to c and runs there"));
  for (const Presence& doubtful : std::initializer_list<Presence>{{.has_heard_all = fail("why")},
                                                                  {.former_vmm_may_attach = true},
                                                                  {.was_moving = true},
                                                                  {.is_moving = true},
                                                                  {.may_still_run = true},
                                                                  {.left = fail("why")},
                                                                  with_record(Departure())}) {
    hosts.by_address["c"] = doubtful;
    EXPECT_THAT(judge(), HasSubstr("has not ruled that out"));
  }
  hosts.by_address["c"] = with_record({});
  EXPECT_EQ(judge(), "");
  hosts.by_address["c"] = with_record(left_for("d", kIfItRuns));
  EXPECT_EQ(judge(), "");
}

TEST(BootRuleTest, ACircleAdmitsTheBootAndIsToldOfIt) {
  Hosts hosts;
  hosts.by_address["b"] = with_record(Departure{.move = "first", .peer = "c", .address = "c"});
  hosts.by_address["c"] = with_record(left_for("d"));
  hosts.by_address["d"] = with_record(left_for("c"));
  EXPECT_TRUE(check_departure(kBoot, left_for("b"), &hosts));
  EXPECT_THAT(hosts.told_of_circle, testing::ElementsAre("c", "d"));
}

}  // namespace
}  // namespace pageferry::boot_rule
