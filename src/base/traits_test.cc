#include "base/traits.h"

#include <gmock/gmock.h>

#include "base/limits.h"

namespace pageferry {
namespace {

using testing::HasSubstr;

std::string obstacle(const Traits& source, const Traits& destination) {
  Result<> fits = check_can_run(source, destination);
  return fits ? "" : fits.error().message;
}

TEST(Traits, TheirTextReadsBackAsItWas) {
  Traits traits{.cpu = {"avx2", "sse4.1"},
                .is_native = true,
                .left_out = {"rtm"},
                .host_cpu = {"avx2"},
                .things = {{"the machine type", "pc-q35-7.2"}, {"a thing", "x=1"}}};
  EXPECT_EQ(Traits::parse(traits.text()), traits);
  EXPECT_EQ(Traits::parse("\n=\nnonsense\ncpu=  a  b"), (Traits{.cpu = {"a", "b"}}));
}

TEST(Traits, TheirTextIsBoundedAndHasOnlyWholeLines) {
  Traits traits{.cpu = {"avx2"}};
  for (int i = 0; i < 5000; ++i) traits.things[fmt::format("thing {}", i)] = "value";
  EXPECT_LE(traits.text().size(), Traits::kMaxBytes);
  EXPECT_EQ(obstacle(Traits::parse(traits.text()), traits), "");
}

TEST(Traits, TheHostsFlagsPushOutNothingThatAVmmHasTold) {
  std::string last = "\nthe TPM=2.0", text = "a=";
  text.resize(Traits::kMaxBytes - last.size(), 'x');
  Traits traits = Traits::parse(text + last);
  traits.host_cpu = {"fpu"};
  EXPECT_EQ(Traits::parse(traits.text()).things, traits.things);
}

TEST(Traits, ADestinationThatTellsOnlyOfItsCpuLacksAllElse) {
  EXPECT_THAT(obstacle({.cpu = {"sse2"}, .things = {{"the TPM", "2.0"}}}, {.cpu = {"sse2"}}),
              HasSubstr("the TPM is 2.0 at the source, and absent"));
}

TEST(Traits, OnlyAPoorerCpuIsRefused) {
  Traits poor{.cpu = {"sse2"}}, rich{.cpu = {"avx2", "bmi1", "sse2"}};
  EXPECT_EQ(obstacle(poor, rich), "");
  EXPECT_THAT(obstacle(rich, poor), HasSubstr("would lack avx2, bmi1, which"));
}

TEST(Traits, AManyFoldLackStillFitsInAReason) {
  Traits rich;
  for (int i = 0; i < 100; ++i) rich.cpu.insert(fmt::format("vmx-a-long-name-{}", i));
  std::string why = obstacle(rich, {.cpu = {"sse2"}});
  EXPECT_THAT(why, HasSubstr("and 90 more"));
  EXPECT_LE(why.size(), kMaxReasonBytes);
}

TEST(Traits, ADestinationMayHaveMoreThingsButNoOtherAndNoFewer) {
  Traits source{.things = {{"a", "1"}, {"b", "2"}}};
  EXPECT_EQ(obstacle(source, {.things = {{"a", "1"}, {"b", "2"}, {"c", "3"}}}), "");
  EXPECT_THAT(obstacle(source, {.things = {{"b", "3"}}}), HasSubstr("b is 2 at the source, and 3"));
  EXPECT_THAT(obstacle(source, {.things = {{"b", "2"}}}), HasSubstr("and absent at"));
  EXPECT_EQ(obstacle(source, {}), "");
}

TEST(Traits, TheDestinationsHostStandsInForAVmmThatHasToldNothing) {
  Traits source{.cpu = {"sse4.1", "x2apic"},
                .is_native = true,
                .host_cpu = {"avx2", "fpu", "sse4_1", "x2apic"}};
  EXPECT_EQ(obstacle(source, {.host_cpu = {"fpu", "sse4_1"}}), "");
  EXPECT_THAT(obstacle(source, {.host_cpu = {"fpu"}}), HasSubstr("lack sse4.1,"));
  EXPECT_EQ(obstacle(source, {}), "");
  source.is_native = false;
  EXPECT_EQ(obstacle(source, {.host_cpu = {"fpu"}}), "");
}

TEST(Traits, TheSourcesHostStandsInForAVmmThatHasToldNothing) {
  Traits destination{
      .cpu = {"fpu"}, .is_native = true, .left_out = {"avx2", "rtm"}, .host_cpu = {"fpu"}};
  EXPECT_EQ(obstacle({.host_cpu = {"fpu", "avx512f"}}, destination), "");
  EXPECT_THAT(obstacle({.host_cpu = {"fpu", "avx2"}}, destination), HasSubstr("lack avx2, which"));
  EXPECT_EQ(obstacle({}, destination), "");
}

}  // namespace
}  // namespace pageferry
