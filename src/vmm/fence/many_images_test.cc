#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <future>
#include <latch>

#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"
#include "vmm/fence/own_locks.h"

namespace pageferry::fence {
namespace {

using testing::HasSubstr;
using Vmm = std::unique_ptr<Fence>;

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string refusal(const Result<>& result) { return result ? "" : result.error().message; }

class ManyImagesTest : public testing::Test {
 protected:
  ManyImagesTest() {
    for (int i = 0; i < 40; ++i) images_.push_back(shared_.write(std::to_string(i), ""));
  }

  static Vmm vmm(const std::vector<std::string>& images) {
    auto fence = std::make_unique<Fence>("db", 0, Fence::ImageLocks::kOurs, "");
    fence->set_disks(images);
    return fence;
  }

  // Returns a source and a destination that both hold the saved VM.
  std::array<Vmm, 2> move_until_loaded() const {
    std::array<Vmm, 2> copies{vmm(images_), vmm(images_)};
    EXPECT_TRUE(copies[0]->start() && copies[0]->begin_pause());
    EXPECT_TRUE(copies[0]->handle_saved(bytes("state")) && copies[1]->expect(bytes("state")));
    return copies;
  }

  ScratchDir shared_;
  std::vector<std::string> images_;
};

TEST_F(ManyImagesTest, ARunOnAnyOneImageMakesBothCopiesStale) {
  for (size_t index : {0, 1, 20, 39}) {
    const std::array<Vmm, 2> copies = move_until_loaded();
    ASSERT_EQ(refusal(vmm({images_[index]})->start()), "");
    for (const Vmm& copy : copies) {
      EXPECT_THAT(refusal(copy->check()), HasSubstr(images_[index] + " shows a later run"));
      EXPECT_THAT(refusal(copy->start()), HasSubstr(images_[index] + " shows a later run"));
    }
  }
}

TEST_F(ManyImagesTest, ARunIsMarkedAndLockedOnEveryImage) {
  const Vmm running = vmm(images_);
  ASSERT_TRUE(running->start());
  for (const std::string& image : images_) {
    EXPECT_NE(MarkFile(MarkFile::Kind::kImage, image).peek().latest(running->vm()), nullptr);
    const Fd file(::open(image.c_str(), O_RDWR | O_CLOEXEC));
    EXPECT_TRUE(find_lock(file, (off_t{1} << 62) + running->vm())) << image;
  }
}

TEST_F(ManyImagesTest, ExactlyOneOfTwoCopiesThatStartAtOnceRuns) {
  for (int round = 0; round < 4; ++round) {
    const std::array<Vmm, 2> copies = move_until_loaded();
    std::latch both_are_ready(2);
    auto start = [&](const Vmm& copy) {
      both_are_ready.arrive_and_wait();
      return copy->start().has_value();
    };
    std::future<bool> first = std::async(std::launch::async, start, std::cref(copies[0]));
    const bool second = start(copies[1]);
    EXPECT_NE(first.get(), second);
  }
}

TEST_F(ManyImagesTest, ARunThatIsMarkedAheadKeepsTheLockOnlyWhileAStartIsAwaited) {
  const auto [source, destination] = move_until_loaded();
  ASSERT_TRUE(destination->take());
  destination->handle_start_ahead();
  destination->let_go();
  EXPECT_THAT(refusal(vmm({images_.back()})->start()), HasSubstr("another VMM has locked"));
  destination->stop_awaiting_start();
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
  ASSERT_EQ(refusal(vmm({images_.back()})->start()), "");
  EXPECT_THAT(refusal(destination->start()), HasSubstr("is stale"));
}

TEST_F(ManyImagesTest, TheEndOfTheWaitLeavesAGuestThatHasStartedItsLock) {
  const auto [source, destination] = move_until_loaded();
  ASSERT_TRUE(destination->take());
  destination->handle_start_ahead();
  ASSERT_TRUE(destination->start());
  destination->stop_awaiting_start();
  EXPECT_THAT(refusal(vmm(images_)->start()), HasSubstr("another VMM has locked"));
}

TEST_F(ManyImagesTest, AnOwnLockIsFoundOnADescriptorThatIsNewerThanTheListing) {
  const Fd asker(::open(images_[0].c_str(), O_RDWR | O_CLOEXEC));
  note_own_descriptors();
  Fd holder(::open(images_[0].c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(set_lock(holder, F_RDLCK, 101));
  EXPECT_EQ(is_own_lock(asker, 101), true);
  // A mapping keeps the lock of a closed descriptor, which then is like another process's.
  void* mapping = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, holder.get(), 0);
  holder = Fd();
  holder = Fd(::open(images_[1].c_str(), O_RDWR | O_CLOEXEC));  // It gets the same number.
  EXPECT_EQ(is_own_lock(asker, 101), false);
  ::munmap(mapping, 1);
}

}  // namespace
}  // namespace pageferry::fence
