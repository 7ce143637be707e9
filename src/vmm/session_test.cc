#include "vmm/session.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/limits.h"
#include "os/memfd.h"
#include "vmm/socket.h"
#include "vmm/test_agent.h"

namespace pageferry {
namespace {

// The test plays a VMM that does not use the library, and need not behave.
class HostileVmmTest : public testing::Test {
 protected:
  HostileVmmTest() {
    int ends[2];
    PF_CHECK(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends) == 0);
    vmm_ = Fd(ends[0]);
    agent_end_ = Fd(ends[1]);
  }

  Result<std::unique_ptr<VmmSession>> accept(Instant deadline = kNever) {
    return VmmSession::accept(std::move(agent_end_), deadline);
  }

  TestAgent& attach() {
    must(vmm::send(vmm_, attach_, fds_));
    agent_.emplace(std::move(agent_end_));
    EXPECT_EQ(heard(), vmm::Message(vmm::Reply{}));
    return *agent_;
  }

  vmm::Message heard() { return must(vmm::receive(vmm_).message); }

  Result<std::vector<std::byte>> answer_pause(const Fd& state) {
    auto saved = agent_->pause();
    must(vmm::send(vmm_, vmm::Reply{.has_state = true}, std::array{state.get()}));
    return saved.get();
  }

  std::unique_ptr<TestRegion> region_ = TestRegion::create(4 * kKiB, 4);
  Userfaultfd userfaultfd_ = must(Userfaultfd::create());
  Fd pagemap_{::open("/proc/self/pagemap", O_RDONLY)};
  vmm::Attach attach_{"vm", {{region_->file().vmm_address, region_->bytes(), 0}}};
  std::vector<int> fds_{region_->fd(), userfaultfd_.fd(), pagemap_.get()};
  Fd vmm_;
  Fd agent_end_;
  std::optional<TestAgent> agent_;
};

TEST_F(HostileVmmTest, SilenceTimesOut) { EXPECT_THAT(accept(now() + 1ms), FailsWith("in time")); }

TEST_F(HostileVmmTest, AnUnknownThrottleIsRefused) {
  attach_.throttling = Throttling{3};
  must(vmm::send(vmm_, attach_, fds_));
  EXPECT_THAT(accept(), FailsWith("malformed"));
}

TEST_F(HostileVmmTest, ALieIsRefusedWithItsReason) {
  attach_.regions[0].bytes *= 2;
  must(vmm::send(vmm_, attach_, fds_));
  EXPECT_THAT(accept(), FailsWith("past the end"));
  EXPECT_THAT(*std::get<vmm::Reply>(heard()).failure, testing::HasSubstr("past the end"));
}

TEST_F(HostileVmmTest, AReplyIsNoAttach) {
  must(vmm::send(vmm_, vmm::Reply{}));
  EXPECT_THAT(accept(), FailsWith("not Attach"));
}

TEST_F(HostileVmmTest, AnOversizedPacketIsRefused) {
  std::vector<char> junk(2 * vmm::kMaxMessageBytes);
  ASSERT_GT(::write(vmm_.get(), junk.data(), junk.size()), 0);
  EXPECT_THAT(accept(), FailsWith("too big"));
}

TEST_F(HostileVmmTest, ALedgerThatCouldShrinkIsRefused) {
  Fd unsealed(::memfd_create("ledger", 0));
  attach_.has_ledger = true;
  fds_.push_back(unsealed.get());
  must(vmm::send(vmm_, attach_, fds_));
  EXPECT_THAT(accept(), FailsWith("sealed"));
}

TEST_F(HostileVmmTest, StateMustBeABoundedMemfd) {
  attach();
  int ends[2];
  ASSERT_EQ(::pipe(ends), 0);
  Fd never_readable(ends[0]), never_written(ends[1]);
  EXPECT_THAT(answer_pause(never_readable), FailsWith("not a plain memfd"));
  EXPECT_THAT(answer_pause(must(create_memfd("big", kMaxStateBytes + 1))), FailsWith("limit"));
  auto stateless = agent_->pause();
  must(vmm::send(vmm_, vmm::Reply{}));
  EXPECT_THAT(stateless.get(), FailsWith("not a plain memfd"));
  EXPECT_EQ(must(answer_pause(must(create_memfd("small", 3)))).size(), 3);
}

TEST_F(HostileVmmTest, AReplyThatNobodyAskedForEndsTheConnectionButProvesNoDeath) {
  attach();
  must(vmm::send(vmm_, vmm::Reply{}));
  while (!vmm::hung_up(vmm_)) std::this_thread::yield();
  EXPECT_TRUE(agent_->session().alive());
}

TEST_F(HostileVmmTest, CommandsAreDroppedOnceTheVmmHasDetached) {
  auto before = attach().resume();
  must(vmm::send(vmm_, vmm::Detach{}));
  agent_->await_close();
  EXPECT_FALSE(agent_->session().alive());
  EXPECT_THROW(before.get(), std::future_error);
  EXPECT_THROW(agent_->resume().get(), std::future_error);
}

TEST_F(HostileVmmTest, AVmmThatNeverReadsBlocksNobody) {
  attach();
  std::future<Result<>> last;
  constexpr int kCommands = 20000;
  for (int i = 0; i < kCommands; ++i) last = agent_->resume();
  EXPECT_TRUE(agent_->session().alive());

  // Once it wakes up, it gets the commands that found no room too.
  for (int answered = 0; answered < kCommands; std::this_thread::yield()) {
    if (vmm::receive(vmm_).status != vmm::Received::Status::kMessage) continue;
    while (!vmm::send(vmm_, vmm::Reply{})) std::this_thread::yield();
    ++answered;
  }
  EXPECT_TRUE(last.get());
}

TEST_F(HostileVmmTest, AnOversizedLoadFailsThroughItsCallback) {
  EXPECT_THAT(attach().load(std::string(kMaxStateBytes + 1, 'x')).get(), FailsWith("at most"));
}

}  // namespace
}  // namespace pageferry
