// What a boot learns from an image that the VM no longer uses.
#include <gtest/gtest.h>

#include <thread>

#include "os/scratch_dir.h"
#include "os/wait.h"
#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

class LeftImageTest : public testing::Test {
 protected:
  void SetUp() override {
    use({first_});
    ASSERT_TRUE(owner_.start());
  }

  void use(const std::vector<std::string>& disks, const std::vector<std::string>& backing = {}) {
    owner_.set_disks(disks, backing);
    owner_.handle_plug();
  }

  bool was_kept(const std::string& image) const {
    return MarkFile(MarkFile::Kind::kImage, image).peek().was_kept_since(owner_.vm(), 0, 1);
  }

  bool comes_to_be_left(const std::string& image) const {
    for (const Instant deadline = now() + 30s; was_kept(image) && now() < deadline;)
      std::this_thread::sleep_for(1ms);
    return !was_kept(image);
  }

  ScratchDir storage_;
  const std::string first_ = storage_.write("first", "");
  const std::string second_ = storage_.write("second", "");
  Fence owner_{"db", 0, Fence::ImageLocks::kTheVmms, ""};
};

TEST_F(LeftImageTest, AnImageCountsAgainOnceTheVmIsBackOnIt) {
  use({second_});
  ASSERT_TRUE(comes_to_be_left(first_));
  EXPECT_TRUE(was_kept(second_));
  use({first_});
  ASSERT_TRUE(comes_to_be_left(second_));
  owner_.handle_plug();  // The first try may have met the lock of the write above.
  EXPECT_TRUE(was_kept(first_));
}

TEST_F(LeftImageTest, ABackingImageIsLeftOnlyOnceItIsOutOfTheChain) {
  const std::string unplugged = storage_.write("unplugged", "");
  use({second_, unplugged}, {first_});
  use({second_}, {first_});
  ASSERT_TRUE(comes_to_be_left(unplugged));
  EXPECT_TRUE(was_kept(first_));
  use({second_});
  EXPECT_TRUE(comes_to_be_left(first_));
}

TEST(LeftMark, OutlastsRefusedBootsAndOtherVms) {
  Mark mark;
  mark.note_time_of_entry(1, 2);
  mark.note(1, {mark.draw_number(0, {})});
  mark.note_left(1);
  mark.note(1, {mark.draw_number(0, {}), Copy::kOpenedDisks});
  for (int boots = 0; boots < 100; ++boots) {
    mark.make_stale_but(2, 0);
    mark.note(2, {mark.draw_number(0, {})});
  }
  EXPECT_FALSE(mark.was_kept_since(1, 0, 1));
  mark.note(1, {mark.draw_number(0, {})});
  EXPECT_TRUE(mark.was_kept_since(1, 0, 1));
}

}  // namespace
}  // namespace pageferry::fence
