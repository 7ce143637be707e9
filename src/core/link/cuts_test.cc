#include "core/link/cuts.h"

#include "core/testing.h"

namespace pageferry {
namespace {

using enum Channel;
using testing::ElementsAre;
using testing::FieldsAre;

TEST(Cuts, ACutLastsUntilALaneOfItsChannelIsBack) {
  Cuts cuts;
  cuts.handle_missing(kUrgent, 0, kStart);
  cuts.handle_missing(kUrgent, 1, kStart + 1ms);
  cuts.handle_missing(kBulk, 1, kStart + 2ms);
  cuts.handle_missing(kUrgent, 2, kStart + 3ms);
  cuts.handle_missing(kUrgent, 1, kStart + 4ms);
  cuts.handle_missing(kUrgent, 0, kStart + 5ms);
  EXPECT_THAT(cuts.kept(), ElementsAre(FieldsAre(kUrgent, 2, kStart + 1ms, kStart + 4ms),
                                       FieldsAre(kBulk, 1, kStart + 2ms, kNever)));
}

TEST(Cuts, AFlappingLaneCrowdsOutNeitherALongCutNorOneThatLasts) {
  Cuts cuts;
  cuts.handle_missing(kBulk, 1, kStart);
  cuts.handle_missing(kUrgent, 1, kStart);
  cuts.handle_missing(kUrgent, 0, kStart + 1s);
  for (Instant time = kStart + 2s; time < kStart + 3s; time += 2ms) {
    cuts.handle_missing(kUrgent, 1, time);
    cuts.handle_missing(kUrgent, 0, time + 1ms);
  }
  ASSERT_EQ(cuts.kept().size(), Cuts::kKept);
  EXPECT_EQ(cuts.kept()[0].until, kNever);
  EXPECT_EQ(cuts.kept()[1].until, kStart + 1s);
}

}  // namespace
}  // namespace pageferry
