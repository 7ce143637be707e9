#include "vmm/fence/fence.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include <fstream>
#include <memory>
#include <utility>

#include "os/scratch_dir.h"

namespace pageferry::fence {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using Vmm = std::unique_ptr<Fence>;

constexpr uint64_t kOneId = 0x1111'2222'3333'4444;
constexpr uint64_t kAnotherId = 0x5555'6666'7777'8888;

std::span<const std::byte> bytes(std::string_view text) { return std::as_bytes(std::span(text)); }
std::string refusal(const Result<>& result) { return result ? "" : result.error().message; }

Fd lock_whole(const fs::path& image) {
  Fd file(::open(image.c_str(), O_RDWR | O_CLOEXEC));
  struct flock all{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  EXPECT_EQ(::fcntl(file.get(), F_OFD_SETLK, &all), 0);
  return file;
}

// The mark is on a disk's image, or else in a directory.
class FenceTest : public testing::TestWithParam<MarkFile::Kind> {
 protected:
  static bool uses_image() { return GetParam() == MarkFile::Kind::kImage; }

  Vmm vmm(const std::string& name = "db", const ScratchDir* storage = nullptr) {
    const ScratchDir& at = storage != nullptr ? *storage : shared_;
    auto fence = std::make_unique<Fence>(name, 0, Fence::ImageLocks::kOurs,
                                         uses_image() ? "" : at.path().native());
    if (uses_image()) fence->set_disks({at.write("disk", "")});
    return fence;
  }

  Vmm boot(const std::string& name = "db") {
    Vmm booted = vmm(name);
    EXPECT_EQ(refusal(booted->start()), "");
    return booted;
  }

  static void pause(const Vmm& source, std::string_view state) {
    EXPECT_EQ(refusal(source->begin_pause()), "");
    EXPECT_EQ(refusal(source->handle_saved(bytes(state))), "");
  }

  Vmm load(std::string_view state, const ScratchDir* storage = nullptr) {
    Vmm destination = vmm("db", storage);
    EXPECT_EQ(refusal(destination->expect(bytes(state))), "");
    return destination;
  }

  static void fill_mark(const Vmm& owner) {
    for (int move = 0; move < 40; ++move) {
      pause(owner, std::to_string(move));
      ASSERT_TRUE(owner->start());
    }
  }

  MarkFile mark_file() const { return {GetParam(), shared_ / (uses_image() ? "disk" : "db")}; }
  Mark back_up() const { return mark_file().look(1)->mark; }

  void remove_mark() const {
    ::removexattr((shared_ / "disk").c_str(), MarkFile::kAttribute);
    fs::remove(shared_ / "db");
  }

  void restore(const Mark& mark) const {
    MarkFile file = mark_file();
    ASSERT_TRUE(file.lock(1, false) && file.write(mark));
  }

  ScratchDir shared_;
};

TEST_P(FenceTest, OnlyTheFirstCopyToStartRuns) {
  for (size_t first = 0; first < 3; ++first) {
    std::vector<Vmm> copies;
    pause(copies.emplace_back(boot()), "state");
    copies.push_back(load("state"));
    copies.push_back(load("state"));
    EXPECT_EQ(refusal(copies[first]->start()), "");
    copies.erase(copies.begin() + static_cast<ptrdiff_t>(first));
    for (const Vmm& other : copies) EXPECT_THAT(refusal(other->start()), HasSubstr("is stale"));
  }
}

TEST_P(FenceTest, ABootIsRefusedWhileTheVmRuns) {
  Vmm running = boot();
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("db would run twice: another VMM has locked"));
  running.reset();
  boot();
}

TEST_P(FenceTest, ASourceReservesTheVmUntilItsMoveEnds) {
  const Vmm source = boot();
  pause(source, "state");
  const Vmm booting = vmm();
  EXPECT_THAT(refusal(booting->take_to_open()), HasSubstr("has it stopped or paused"));
  booting->let_go();
  EXPECT_THAT(refusal(booting->rehearse_start()), HasSubstr("has it stopped or paused"));
  EXPECT_THAT(refusal(booting->start()), HasSubstr("has it stopped or paused"));
  source->handle_ending();
  EXPECT_EQ(refusal(booting->start()), "");
}

TEST_P(FenceTest, TheSourceOfAStreamReservesTheVmUntilItHasRunElsewhere) {
  const Vmm source = boot();
  source->handle_stop();
  source->note_stream(bytes("stream"));
  const Vmm booting = vmm();
  EXPECT_THAT(refusal(booting->take_to_open()), HasSubstr("has it stopped or paused"));
  booting->let_go();
  EXPECT_EQ(refusal(load("stream")->start()), "");
  EXPECT_EQ(refusal(source->renew()), "");
  EXPECT_EQ(refusal(booting->start()), "");
}

TEST_P(FenceTest, ABootMakesAStateStaleThatHasYetToBeLoaded) {
  pause(boot(), "state");
  boot();
  EXPECT_THAT(refusal(vmm()->expect(bytes("state"))), HasSubstr("is stale"));
}

TEST_P(FenceTest, ABootBetweenTheStopAndTheSaveFailsThePause) {
  Vmm source = boot();
  ASSERT_TRUE(source->begin_pause());
  source->handle_stop();
  Vmm fresh = vmm();
  EXPECT_THAT(refusal(fresh->take()), HasSubstr("has locked"));
  source->let_go();  // As where QEMU's own locks stand in, or the storage has dropped ours.
  ASSERT_TRUE(fresh->take());
  EXPECT_THAT(refusal(source->handle_saved(bytes("state"))), HasSubstr("has locked"));
  fresh->handle_start();
  fresh.reset();
  EXPECT_THAT(refusal(source->handle_saved(bytes("state"))), HasSubstr("is stale"));
}

TEST_P(FenceTest, ACopyThatDiesBeforeItStartsLeavesTheOthersFresh) {
  Vmm source = boot();
  pause(source, "state");
  ASSERT_TRUE(load("state")->take());
  ASSERT_TRUE(vmm()->take());
  EXPECT_EQ(refusal(source->start()), "");
}

TEST_P(FenceTest, AStaleCopyCannotMoveOn) {
  Vmm source = boot();
  pause(source, "state");
  Vmm paused = load("state");
  ASSERT_TRUE(source->start());
  source.reset();
  EXPECT_THAT(refusal(paused->begin_pause()), HasSubstr("is stale"));
  EXPECT_THAT(refusal(paused->start()), HasSubstr("is stale"));
}

TEST_P(FenceTest, AVmWhoseStateNeverChangesMovesAgainAndAgain) {
  Vmm owner = boot();
  for (int move = 0; move < 100; ++move) {
    pause(owner, "state");
    owner = load("state");
    ASSERT_EQ(refusal(owner->start()), "");
  }
}

TEST_P(FenceTest, ACopyStaysStaleWhenItsPauseHasBeenPushedOut) {
  Vmm first = boot();
  pause(first, "first");
  Vmm unstarted = load("first"), owner = load("first");
  for (int move = 0; move < 100; ++move) {
    ASSERT_TRUE(owner->start());
    pause(owner, std::to_string(move));
  }
  EXPECT_THAT(refusal(first->start()), HasSubstr("is stale"));
  EXPECT_THAT(refusal(unstarted->start()), HasSubstr("is stale"));
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(shared_.path())), 1);
}

TEST_P(FenceTest, AnotherVmOnTheSameStorageMakesNothingStale) {
  Vmm source = boot(), other = boot("other");
  pause(source, "state");
  for (int move = 0; move < 100; ++move) {
    pause(other, "state");
    ASSERT_TRUE(other->start());
  }
  EXPECT_EQ(refusal(source->start()), "");
}

TEST_P(FenceTest, AVmComesBackThroughAHostThatKeepsNoFence) {
  pause(boot(), "to that host");
  Vmm back = load("from it"), second_attempt = load("from it");
  EXPECT_EQ(refusal(back->start()), "");
  back.reset();
  EXPECT_THAT(refusal(second_attempt->start()), HasSubstr("is stale"));
}

TEST_P(FenceTest, AVmMovesBetweenHostsThatShareNothing) {
  ScratchDir other;
  Vmm owner = boot();
  for (int move = 0; move < 4; ++move) {
    pause(owner, std::to_string(move));
    owner = load(std::to_string(move), move % 2 == 0 ? &other : &shared_);
    ASSERT_EQ(refusal(owner->start()), "");
  }
}

TEST_P(FenceTest, StorageThatHasGoneRefusesNothing) {
  Vmm source = boot();
  pause(source, "state");
  EXPECT_EQ(source->why_none(), "");
  fs::remove_all(shared_.path());
  EXPECT_EQ(refusal(source->start()), "");
  EXPECT_THAT(source->why_none(), HasSubstr("No such file"));
  pause(source, "again");
}

TEST_P(FenceTest, AMarkThatIsGarbledRefusesNothing) {
  Vmm source = boot();
  pause(source, "state");
  for (size_t size : {size_t{3}, sizeof(Mark), size_t{2000}}) {
    const std::string junk(size, '\1');
    shared_.write("db", junk);
    ::setxattr((shared_ / "disk").c_str(), MarkFile::kAttribute, junk.data(), size, 0);
    EXPECT_EQ(refusal(source->check()), "");
  }
}

TEST_P(FenceTest, AGuestThatIsStoppedIsStaleAfterABoot) {
  for (bool is_full : {false, true}) {
    Vmm stopped = boot();
    if (is_full) fill_mark(stopped);
    stopped->handle_stop();
    boot();
    EXPECT_THAT(refusal(stopped->begin_pause()), HasSubstr("is stale"));
    EXPECT_THAT(refusal(stopped->start()), HasSubstr("is stale"));
  }
}

TEST_P(FenceTest, OfACopyThatCameByOtherMeansAndItsSourceOnlyTheFirstStarts) {
  for (bool goes_back : {false, true}) {
    Vmm source = boot(), arrived = vmm();
    source->handle_stop();
    arrived->handle_arrival();
    EXPECT_EQ(refusal(std::exchange(goes_back ? source : arrived, nullptr)->start()), "");
    EXPECT_THAT(refusal((goes_back ? arrived : source)->start()), HasSubstr("is stale"));
  }
}

TEST_P(FenceTest, ABootThatHasOpenedItsDisksIsStaleAfterAnyRun) {
  for (bool is_full : {false, true}) {
    Vmm owner = boot(), early = vmm(), late = vmm(), twin = vmm();
    if (is_full) fill_mark(owner);
    owner->handle_stop();
    ASSERT_TRUE(early->handle_opening() && owner->start());
    EXPECT_THAT(refusal(late->handle_opening()), HasSubstr("has locked"));
    owner.reset();
    ASSERT_TRUE(late->handle_opening() && twin->handle_opening());
    EXPECT_THAT(refusal(early->start()), HasSubstr("is stale"));
    EXPECT_EQ(refusal(std::exchange(late, nullptr)->start()), "");
    EXPECT_THAT(refusal(twin->start()), HasSubstr("is stale"));
  }
}

TEST_P(FenceTest, BootsThatNeverRunShareOneEntry) {
  Vmm source = boot();
  fill_mark(source);
  pause(source, "state");
  ASSERT_TRUE(vmm()->handle_opening());
  const Mark after_one = back_up();
  ASSERT_TRUE(vmm()->handle_opening());
  EXPECT_EQ(back_up(), after_one);
  EXPECT_EQ(refusal(source->start()), "");
}

TEST_P(FenceTest, AStopAndAStartLeaveTheMarkAsItIs) {
  Vmm owner = boot();
  const Mark before = back_up();
  owner->handle_stop();
  EXPECT_EQ(refusal(owner->start()), "");
  EXPECT_EQ(back_up(), before);
}

TEST_P(FenceTest, BootsDoNotPushOutAStateThatHasYetToBeLoaded) {
  pause(boot(), "state");
  for (int boots = 0; boots < 40; ++boots) boot();
  EXPECT_THAT(refusal(vmm()->expect(bytes("state"))), HasSubstr("is stale"));
}

TEST_P(FenceTest, NorDoTheMovesOfAnotherVm) {
  Vmm source = boot();
  pause(source, "state");
  boot();
  fill_mark(boot("other"));
  EXPECT_THAT(refusal(vmm()->expect(bytes("state"))), HasSubstr("is stale"));
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
}

TEST_P(FenceTest, ALaterPauseWithTheSameStateMakesNoCopyFresh) {
  Vmm source = boot();
  pause(source, "state");
  Vmm old = load("state");
  ASSERT_TRUE(source->start());
  pause(source, "state");
  EXPECT_THAT(refusal(old->start()), HasSubstr("is stale"));
  EXPECT_EQ(refusal(load("state")->start()), "");
}

TEST_P(FenceTest, NorAStateThatIsFirstLoadedThen) {
  auto expect_in = [&](uint64_t move) {
    Vmm destination = vmm();
    destination->set_move({move});
    return refusal(destination->expect(bytes("state")));
  };
  // An agent of 17adea34 names no move.
  for (uint64_t first : {kOneId, uint64_t{0}}) {
    remove_mark();
    Vmm source = boot();
    for (uint64_t move : {first, kAnotherId}) {
      ASSERT_TRUE(source->start());
      source->set_move({move});
      pause(source, "state");
    }
    EXPECT_THAT(expect_in(kOneId), HasSubstr("is stale"));
    EXPECT_EQ(expect_in(kAnotherId) + expect_in(0), "");
  }
}

TEST_P(FenceTest, AProofThatADestinationNeverRanClearsItsSourceOfThatRunAlone) {
  for (bool was_booted : {false, true}) {
    Vmm source = boot();
    pause(source, "state");
    Vmm destination = load("state");
    destination->set_move({.resuming_attempt = kOneId});
    ASSERT_TRUE(std::exchange(destination, nullptr)->start());
    if (was_booted) boot();
    source->set_move({.attempt_that_never_ran = kAnotherId});
    EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
    source->set_move({.attempt_that_never_ran = kOneId});
    EXPECT_EQ(refusal(source->start()).contains("is stale"), was_booted);
  }
}

TEST_P(FenceTest, ABootKnowsWhetherTheMarkHasSeenTheLastRun) {
  auto has_missed_it = [&](uint64_t move = kOneId) {
    Vmm fresh = vmm();
    return !fresh->take() || fresh->has_missed_last_run({move});
  };
  Vmm source = boot();
  source->set_move({kOneId});
  pause(source, "state");
  EXPECT_TRUE(has_missed_it());
  Vmm stopped = load("state");
  EXPECT_TRUE(has_missed_it());
  ASSERT_TRUE(stopped->take());
  stopped->handle_resumed();
  stopped->let_go();
  EXPECT_FALSE(has_missed_it());
  pause(stopped, "next");
  EXPECT_TRUE(has_missed_it());
  ASSERT_TRUE(load("next")->start());
  EXPECT_FALSE(has_missed_it());
  EXPECT_EQ(has_missed_it(kAnotherId), !uses_image());  // An image may be younger than that move.
}

TEST_P(FenceTest, AFullMarkStillShowsThatTheVmHasArrivedStopped) {
  Vmm source = boot();
  fill_mark(source);
  source->set_move({kOneId});
  pause(source, "state");
  Vmm stopped = load("state");
  ASSERT_TRUE(stopped->take());
  stopped->handle_resumed();
  stopped->let_go();
  Vmm fresh = vmm();
  ASSERT_TRUE(fresh->take() && fresh->handle_opening());
  EXPECT_FALSE(fresh->has_missed_last_run({kOneId}));
}

TEST_P(FenceTest, ATurnThatIsNeverEndedHoldsOthersUpOnlyBesideAReader) {
  pause(boot(), "state");
  Vmm destination = load("state");
  const Fd file(::open(mark_file().path().c_str(), O_RDONLY | O_CLOEXEC));
  auto lock_all = [&](short type) {
    struct flock all{.l_type = type, .l_whence = SEEK_SET};
    return ::fcntl(file.get(), F_OFD_SETLK, &all) == 0;
  };
  const TurnToken token = uses_image() ? TurnToken(file) : TurnToken(mark_file().path());
  ASSERT_TRUE(lock_all(F_RDLCK) && token.take());
  EXPECT_THAT(refusal(destination->start()), HasSubstr("has locked"));
  ASSERT_TRUE(lock_all(F_UNLCK));
  EXPECT_EQ(refusal(destination->start()), "");
  vmm()->probe();
  EXPECT_FALSE(token.is_taken());
}

TEST_P(FenceTest, ARefusalStandsUntilTheMarkIsRemoved) {
  Vmm source = boot();
  pause(source, "state");
  const Mark of_the_pause = back_up();
  boot();
  ASSERT_FALSE(source->check());
  restore(of_the_pause);
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
  ScratchDir away;
  fs::rename(shared_.path(), away / "storage");
  EXPECT_THAT(refusal(source->start()), HasSubstr("is stale"));
  fs::rename(away / "storage", shared_.path());
  remove_mark();
  EXPECT_EQ(refusal(source->start()), "");
}

TEST_P(FenceTest, AFullMarkThatComesBackOldRefusesNothing) {
  fill_mark(boot());
  const Mark old = back_up();
  for (bool is_long_ago : {false, true}) {
    Vmm source = boot();
    if (is_long_ago) fill_mark(source);
    pause(source, "state");
    Vmm destination = load("state");
    restore(old);
    EXPECT_EQ(refusal(source->check()), "");
    EXPECT_EQ(refusal(destination->start()), "");
  }
}

TEST_P(FenceTest, AVmmThatLocksNothingKeepsTheLockAsItResumes) {
  Vmm owner = boot();
  ASSERT_TRUE(owner->lend_images());
  EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
}

TEST_P(FenceTest, NoBootGetsInWhileAVmmTakesALockOnItsWholeImage) {
  Fd own = lock_whole(shared_.write("disk", ""));
  pause(boot(), "state");
  own = {};
  Vmm owner = load("state");
  ASSERT_TRUE(owner->take());
  for (int tries = 0; tries < 2; ++tries) {
    ASSERT_TRUE(owner->lend_images());
    owner->handle_start();
    lock_whole(shared_ / "disk");
    EXPECT_THAT(refusal(vmm()->start()), HasSubstr(uses_image() ? "is resuming" : "has locked"));
    owner->reclaim_images();
    EXPECT_THAT(refusal(vmm()->start()), HasSubstr("has locked"));
  }
  owner.reset();
  boot();
}

TEST_P(FenceTest, OneThatGetsInAllTheSameEndsItsTries) {
  Fd own = lock_whole(shared_.write("disk", ""));
  Vmm owner = boot();
  own = {};
  ASSERT_TRUE(owner->lend_images());
  vmm()->handle_boot();
  owner->reclaim_images();
  EXPECT_EQ(refusal(owner->lend_images()).contains("is stale"), uses_image());
}

INSTANTIATE_TEST_SUITE_P(Homes, FenceTest,
                         testing::Values(MarkFile::Kind::kImage, MarkFile::Kind::kOwnFile));

TEST(Fence, OneSharedDiskAmongOthersIsEnough) {
  ScratchDir storage;
  fs::create_symlink(storage.write("shared", ""), storage / "alias");
  auto vmm = [&](const char* local) {
    auto fence = std::make_unique<Fence>("db", 0, Fence::ImageLocks::kOurs, "");
    fence->set_disks(
        {"/dev/null", storage.write(local, ""), storage / "shared", storage / "alias"});
    return fence;
  };
  Vmm source = vmm("a");
  ASSERT_TRUE(source->start() && source->begin_pause() && source->handle_saved(bytes("state")));
  ASSERT_TRUE(vmm("c")->start());
  EXPECT_THAT(refusal(vmm("b")->expect(bytes("state"))), HasSubstr("is stale"));
  EXPECT_EQ(source->why_none(), "/dev/null is not a plain file");
}

TEST(Fence, AVmmMayLockItsWholeImageItself) {
  ScratchDir storage;
  const Fd own = lock_whole(storage.write("disk", ""));
  Fence source("db", 0, Fence::ImageLocks::kOurs, ""), other("db", 0, Fence::ImageLocks::kOurs, "");
  for (Fence* fence : {&source, &other}) fence->set_disks({storage / "disk"});
  ASSERT_TRUE(source.start() && source.begin_pause() && source.handle_saved(bytes("state")));
  ASSERT_TRUE(other.expect(bytes("state")) && other.start());
  EXPECT_THAT(refusal(source.start()), HasSubstr("is stale"));
}

TEST(Fence, AnotherFileOfTheVmsNameIsLeftAlone) {
  for (const std::string& text : {std::string("memory=4G"), std::string(4096, '\0')}) {
    ScratchDir storage;
    std::ifstream file(storage.write("db", text));
    Fence fence("db", 0, Fence::ImageLocks::kOurs, storage.path());
    EXPECT_TRUE(fence.start());
    EXPECT_THAT(fence.why_none(), HasSubstr("other than a mark"));
    EXPECT_EQ(std::string(std::istreambuf_iterator(file), {}), text);
  }
}

TEST(Fence, AnImageBelowAFilterIsLockedAgainAfterACommit) {
  ScratchDir storage;
  const std::string base = storage.write("base", ""), top = storage.write("top", "");
  Fence owner("db", 0, Fence::ImageLocks::kOurs, ""), other("db", 0, Fence::ImageLocks::kOurs, "");
  owner.set_disks({top}, {top, base});
  ASSERT_TRUE(owner.start());
  for (Fence* fence : {&owner, &other}) fence->set_disks({base}, {base});
  owner.handle_plug();
  EXPECT_THAT(refusal(other.start()), HasSubstr("has locked"));
}

TEST(Fence, TicketsTellNamesakesApart) {
  ScratchDir storage;
  Fence one("db", 1, Fence::ImageLocks::kOurs, storage.path());
  Fence other("db", 2, Fence::ImageLocks::kOurs, storage.path());
  EXPECT_TRUE(one.start() && other.start());
}

TEST(Mark, ItsBytesAreThoseThatEveryReleaseReads) {
  Mark mark;
  mark.note(0x33, {.number = 0x11, .digest = 0x22});
  mark.make_stale_but(0x33, 0);
  std::string expected(776, '\0');
  expected.replace(0, 8, "PFFENCE1");
  expected[8] = 0x11, expected[16] = 0x22, expected[24] = 0x33, expected[28] = 1;
  EXPECT_TRUE(std::ranges::equal(mark.bytes(), bytes(expected)));
}

}  // namespace
}  // namespace pageferry::fence
