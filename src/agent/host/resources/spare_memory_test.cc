#include "agent/host/resources/spare_memory.h"

#include <gtest/gtest.h>

#include <optional>

namespace pageferry {
namespace {

TEST(SpareMemory, SharesTogetherTakeAtMostHalfOfWhatIsAvailable) {
  SpareMemory spare;
  std::optional<SpareMemory::Share> first(std::in_place, spare, 30, 100);
  EXPECT_EQ(first->bytes(), 30);
  SpareMemory::Share second(spare, 30, 100);
  EXPECT_EQ(second.bytes(), 20);
  EXPECT_EQ(SpareMemory::Share(spare, 30, 60).bytes(), 0);
  first.reset();
  EXPECT_EQ(SpareMemory::Share(spare, 50, 100).bytes(), 30);
}

}  // namespace
}  // namespace pageferry
