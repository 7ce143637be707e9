#include "vmm/fence/image_time.h"

#include <gtest/gtest.h>

#include <filesystem>

#include "os/scratch_dir.h"

namespace pageferry::fence {
namespace {

namespace fs = std::filesystem;
using std::chrono::days;
using std::chrono::milliseconds;

class ImageTimeTest : public testing::Test {
 protected:
  void date_write(milliseconds after_creation) {
    fs::last_write_time(image_, created_ + after_creation);
  }

  ScratchDir folder_;
  const std::string image_ = folder_.write("disk", "");
  const fs::file_time_type created_ = fs::last_write_time(image_);
};

TEST_F(ImageTimeTest, OnlyAWriteOverASecondLaterCounts) {
  const ImageTime pause = time_of_last_change(image_).value_or(ImageTime());
  date_write(milliseconds(900));
  EXPECT_FALSE(was_written_after(image_, pause));
  for (milliseconds later : {milliseconds(60'000), milliseconds(days(30))}) {
    date_write(later);
    EXPECT_TRUE(was_written_after(image_, pause)) << later.count();
  }
}

TEST_F(ImageTimeTest, AnIdleImageOfAnyDateIsNotTakenForWritten) {
  for (days age(-700); age < days(700); age += days(7)) {
    date_write(age);
    const ImageTime pause = time_of_last_change(image_).value_or(ImageTime());
    EXPECT_FALSE(was_written_after(image_, pause)) << age.count();
  }
}

}  // namespace
}  // namespace pageferry::fence
