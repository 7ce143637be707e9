#include <sys/mman.h>
#include <sys/xattr.h>

#include <latch>

#include "base/layout.h"
#include "base/limits.h"
#include "base/resume_note.h"
#include "os/descriptor.h"
#include "os/poll_until.h"
#include "os/scratch_dir.h"
#include "vmm/fence/fence.h"
#include "vmm/library/test_vmm.h"

namespace pageferry {
namespace {

class SourceTest : public LibraryTest {
 protected:
  void begin() {
    attach();
    must(agent_->begin(ledger_).get());
  }

  std::string pause() {
    std::vector<std::byte> state = must(agent_->pause().get());
    return {reinterpret_cast<const char*>(state.data()), state.size()};
  }
};

TEST_F(SourceTest, ANewAgentMayRepeatEveryStep) {
  begin();
  EXPECT_EQ(pause(), "state");
  restart_agent();
  Fd kept = session().take_ledger();
  EXPECT_EQ(must(FileId::of(kept)), must(FileId::of(ledger_)));
  EXPECT_FALSE(session().gone());
  must(agent_->begin(kept).get());
  EXPECT_EQ(pause(), "state");
  session().end(PAGEFERRY_MOVED);

  restart_agent();
  EXPECT_TRUE(session().gone());
  EXPECT_EQ(pause(), "state");
  session().end(PAGEFERRY_MOVED);
  session().end(PAGEFERRY_STAYED);
  EXPECT_THAT(agent_->resume().get(), FailsWith("must not run"));
  EXPECT_THAT(agent_->begin(new_ledger()).get(), FailsWith("has moved"));
  EXPECT_EQ(calls(), (Calls{"pause", "save", "moved"}));
}

TEST_F(SourceTest, ADetachInPrecopyStopsTheLogAndLiftsTheThrottle) {
  static std::atomic<bool> logs, is_throttled;
  pageferry_options chosen = options();
  chosen.dirty_log = {[](void*) { return logs = true, 0; },
                      [](void*, size_t, uint64_t, uint64_t, uint64_t*) { return 0; },
                      [](void*) { logs = false; }};
  chosen.throttle = {nullptr, [](void*, unsigned) { return is_throttled = true, 0; },
                     [](void*) { is_throttled = false; }};
  {
    std::jthread admitting([&] { restart_agent(); });
    vm_ = pageferry_attach(&chosen);
  }
  must(agent_->begin(ledger_).get());
  uint64_t chunks = Layout(session().memory().shapes()).chunk_limit().value;
  std::latch answered(2);
  auto expect_success = [&](const Result<>& result) {
    EXPECT_TRUE(result);
    answered.count_down();
  };
  session().start_log(must(create_memfd("masks", chunks * sizeof(BlockMask))), expect_success);
  session().throttle({.cpu_percent = 50}, expect_success);
  answered.wait();
  pageferry_detach(std::exchange(vm_, nullptr));
  EXPECT_FALSE(logs);
  EXPECT_FALSE(is_throttled);
  agent_.reset();
}

TEST_F(SourceTest, AThrottleIsLiftedWhenTheUserStartsAVmThatFailedToResume) {
  static std::atomic<bool> is_throttled;
  behaviour_["resume"] = [] { return 5; };
  pageferry_options chosen = options();
  chosen.throttle = {nullptr, [](void*, unsigned) { return is_throttled = true, 0; },
                     [](void*) { is_throttled = false; }};
  {
    std::jthread admitting([&] { restart_agent(); });
    vm_ = pageferry_attach(&chosen);
  }
  must(agent_->begin(ledger_).get());
  session().throttle({.cpu_percent = 50}, [](const Result<>&) {});
  must(agent_->pause().get());
  EXPECT_FALSE(agent_->resume().get());
  EXPECT_TRUE(is_throttled);
  pageferry_note_running(vm_, 1);
  must(agent_->begin(ledger_).get());  // It is answered after the lift.
  EXPECT_FALSE(is_throttled);
}

TEST_F(SourceTest, ADetachIsHeardThoughTheConnectionHasJustBroken) {
  int connection = -1;
  pageferry_options chosen = options();
  {
    std::jthread admitting([&] {
      Fd socket = accept();
      connection = socket.get();
      agent_.emplace(std::move(socket));
    });
    vm_ = pageferry_attach(&chosen);
  }
  ::shutdown(connection, SHUT_RDWR);
  pageferry_detach(std::exchange(vm_, nullptr));

  pollfd caller{.fd = listener_.get(), .events = POLLIN};
  ASSERT_EQ(::poll(&caller, 1, 0), 1);
  ASSERT_TRUE(session().reconnect(*must(VmmSession::accept(accept(), kNever))));
  agent_->await_close();
  EXPECT_FALSE(session().alive());
}

TEST_F(SourceTest, ADetachLetsASaveThatIsUnderWayAnswerFirst) {
  behaviour_["save"] = [] { return std::this_thread::sleep_for(100ms), 0; };
  begin();
  auto state = agent_->pause();
  calls(2);
  pageferry_detach(std::exchange(vm_, nullptr));
  ASSERT_EQ(state.wait_for(10s), std::future_status::ready);
  EXPECT_TRUE(state.get());
}

TEST_F(SourceTest, AVmThatStayedCanMoveLater) {
  begin();
  pause();
  EXPECT_THAT(agent_->begin(new_ledger()).get(), FailsWith("still paused"));
  must(agent_->resume().get());
  must(agent_->resume().get());
  session().end(PAGEFERRY_STAYED);
  EXPECT_THAT(agent_->pause().get(), FailsWith("no migration"));

  state_ = {};
  must(agent_->begin(new_ledger()).get());
  EXPECT_EQ(pause(), "");
  session().end(PAGEFERRY_MOVED);
  EXPECT_EQ(calls(7), (Calls{"pause", "save", "resume", "stayed", "pause", "save", "moved"}));
}

// The fence has refused to resume a paused VM, since another VMM has run it for a moment.
class StillPausedTest : public SourceTest {
 protected:
  void SetUp() override {
    static std::array<const char*, 2> disks;
    disks = {disk_.c_str(), nullptr};
    pageferry_options chosen = options();
    chosen.disks = [](void*) -> const char* const* { return disks.data(); };
    {
      std::jthread admitting([&] { restart_agent(); });
      vm_ = pageferry_attach(&chosen);
    }
    ASSERT_NE(vm_, nullptr) << pageferry_last_error();
    must(agent_->begin(ledger_).get());
    pause();
    must(other_vmm()->start());
    ASSERT_THAT(agent_->resume().get(), FailsWith("is stale"));
    session().end(PAGEFERRY_STAYED);
    calls(3);
  }

  std::unique_ptr<fence::Fence> other_vmm() {
    auto other = std::make_unique<fence::Fence>("vm", 0, fence::Fence::ImageLocks::kOurs, "");
    other->set_disks({disk_});
    return other;
  }
  bool is_locked() { return !other_vmm()->check(); }
  // This is how an operator lets a stale copy run.
  void remove_mark() { ASSERT_EQ(::removexattr(disk_.c_str(), fence::MarkFile::kAttribute), 0); }

  ScratchDir storage_;
  const std::string disk_ = storage_.write("disk", "");
};

TEST_F(StillPausedTest, TheNextMovePausesAndSavesAgain) {
  remove_mark();
  pageferry_will_run(vm_);
  pageferry_note_running(vm_, 1);
  state_ = {"later"};
  must(agent_->begin(new_ledger()).get());
  EXPECT_EQ(pause(), "later");
  EXPECT_EQ(calls(), (Calls{"pause", "save", "stayed", "pause", "save"}));
}

TEST_F(StillPausedTest, AStartByTheUserTakesTheFence) {
  remove_mark();
  ASSERT_FALSE(is_locked());
  pageferry_will_run(vm_);
  EXPECT_TRUE(is_locked());
}

TEST_F(StillPausedTest, TheFenceIsTakenForAVmThatIsOnlyNotedAsRunning) {
  remove_mark();
  pageferry_note_running(vm_, 1);
  EXPECT_TRUE(poll_until(now() + 1min, 50ms, [this] { return is_locked(); }));
}

TEST_F(StillPausedTest, AStaleCopyThatItsUserHasStartedIsPausedAgain) {
  pageferry_note_running(vm_, 1);
  EXPECT_TRUE(poll_until(now() + 1min, 50ms, [this] { return calls().back() == "pause"; }));
}

TEST_F(SourceTest, OnlyAnAgentThatHasAskedIsToldWhenCallbacksRan) {
  Instant paused, saved;
  auto noting = [](Instant& time) {
    return [&time] {
      time = now();
      return 0;
    };
  };
  behaviour_ = {{"pause", noting(paused)}, {"save", noting(saved)}};
  begin();
  session().time_callbacks();
  pause();
  auto [began, stopped, between, ended, named] = session().callback_times();
  EXPECT_EQ(stopped, began);
  EXPECT_TRUE(std::ranges::is_sorted(std::array{began, paused, between, saved, ended, now()}));

  restart_agent();
  must(agent_->resume().get());
  EXPECT_EQ(session().callback_times(), CallbackTimes{});
}

TEST_F(SourceTest, TheStepsThatCallbacksNameReachTheAgent) {
  behaviour_["pause"] = [] { return pageferry_note_step(PAGEFERRY_STEP_MANAGER, 1, 2), 0; };
  behaviour_["save"] = [] { return pageferry_note_step(PAGEFERRY_STEP_MARKING_DISKS, 3, 4), 0; };
  begin();
  session().time_callbacks();
  pageferry_note_step(PAGEFERRY_STEP_SAVING, 5, 6);  // This thread is in no callback.
  pause();
  EXPECT_EQ(session().callback_times().steps,
            (StepTimes{.manager = {Instant(1ns), Instant(2ns)},
                       .marking_disks = {Instant(3ns), Instant(4ns)}}));
}

TEST_F(SourceTest, AFailedSaveStaysPausedUntilResume) {
  behaviour_["save"] = [] { return 5; };
  begin();
  EXPECT_THAT(agent_->pause().get(), FailsWith("save failed with 5"));
  EXPECT_THAT(agent_->pause().get(), FailsWith("save failed with 5"));
  EXPECT_EQ(calls(), (Calls{"pause", "save"}));
  must(agent_->resume().get());
  EXPECT_EQ(calls().back(), "resume");
}

TEST_F(SourceTest, TooMuchStateFailsEvenIfSaveDoesNotNotice) {
  state_ = {"x", std::string(kMaxStateBytes, 'x')};
  begin();
  EXPECT_THAT(agent_->pause().get(), FailsWith("exceeds"));
}

TEST_F(SourceTest, ADeadAgentsCommandsAreCarriedOutButNotAnswered) {
  std::latch finish_pause(1);
  behaviour_["pause"] = [&] { return finish_pause.wait(), -1; };
  begin();
  agent_->pause();
  agent_->resume();
  session().end(PAGEFERRY_STAYED);
  Fd second = new_ledger();
  agent_->begin(second);

  restart_agent();
  EXPECT_EQ(must(FileId::of(session().take_ledger())), must(FileId::of(second)));
  auto resumed = agent_->resume();
  finish_pause.count_down();
  must(resumed.get());
  EXPECT_EQ(calls(), (Calls{"pause", "resume", "stayed"}));
  EXPECT_THAT(agent_->load("x").get(), FailsWith("no migration to this VMM"));
}

TEST_F(SourceTest, DiscardedWaitsForAPause) {
  std::latch finish_pause(1);
  behaviour_["pause"] = [&] { return finish_pause.wait(), 0; };
  begin();
  agent_->pause();
  calls(1);
  session().end(PAGEFERRY_DISCARDED);
  restart_agent();
  EXPECT_TRUE(session().gone());
  EXPECT_EQ(calls(), Calls{"pause"});
  finish_pause.count_down();
  EXPECT_EQ(calls(2), (Calls{"pause", "discarded"}));
}

TEST_F(SourceTest, AResumeThatWaitsBehindAnotherCallbackHasNotBegun) {
  auto note = [&] {
    ResumeNote word{};
    EXPECT_EQ(::pread(ledger_.get(), &word, sizeof word, kResumeNoteOffset), sizeof word);
    return word;
  };
  std::latch finish_pause(1);
  behaviour_["pause"] = [&] { return finish_pause.wait(), 0; };
  behaviour_["resume"] = [&] { return note() == ResumeNote::kBegun ? 0 : -1; };
  begin();
  agent_->pause();
  calls(1);
  agent_->resume();
  restart_agent();  // By then the library has read every command.
  EXPECT_EQ(note(), ResumeNote::kNotBegun);
  finish_pause.count_down();
  must(agent_->resume().get());
  EXPECT_EQ(note(), ResumeNote::kBegun);
}

TEST_F(SourceTest, RefusesABadBegin) {
  attach();
  EXPECT_THAT(agent_->begin(Fd(::memfd_create("ledger", 0))).get(), FailsWith("sealed"));
  EXPECT_THAT(agent_->begin(ledger_, 0).get(), FailsWith("has a VM already"));
}

}  // namespace
}  // namespace pageferry
