#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "vmm/library/test_vmm.h"
#include "vmm/presence.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class AttachTest : public LibraryTest {
 protected:
  std::string refusal(std::function<void(pageferry_options&)> change = [](auto&) {}) {
    pageferry_options chosen = options();
    change(chosen);
    EXPECT_EQ(pageferry_attach(&chosen), nullptr);
    return pageferry_last_error();
  }
};

TEST_F(AttachTest, TellsTheAgentAboutTheVm) {
  attach(PAGEFERRY_UNTRACKED_WRITES);
  EXPECT_EQ(session().name(), "vm");
  EXPECT_EQ(session().pid(), ::getpid());
  EXPECT_TRUE(session().untracked_writes());
  EXPECT_FALSE(session().incoming() || session().gone() || session().take_ledger());
  EXPECT_THAT(session().memory().shapes(), ElementsAre(RegionShape{region_->bytes(), 4 * kKiB}));
  EXPECT_EQ(pageferry_page_is_here(vm_, region_->page(3)), 1);

  pageferry_detach(std::exchange(vm_, nullptr));
  agent_->await_close();
}

TEST_F(AttachTest, WriteTrackingIsNotBelievedUnasked) {
  attach(0);
  EXPECT_TRUE(session().untracked_writes());
}

TEST_F(AttachTest, WriteTrackingIsBelievedIfTheVmmVouchesForIt) {
  attach(PAGEFERRY_TRACKED_WRITES);
  EXPECT_FALSE(session().untracked_writes());
}

TEST_F(AttachTest, ExplainsBadOptions) {
  EXPECT_THAT(refusal([](auto& o) { o.size = 0; }), HasSubstr("options.size"));
  EXPECT_THAT(refusal([](auto& o) { o.flags = 1 << 20; }), HasSubstr("upgrade"));
  EXPECT_THAT(refusal([](auto& o) { o.name = nullptr; }), HasSubstr("name"));
  EXPECT_THAT(refusal([](auto& o) { o.region_count = 129; }), HasSubstr("1 to 128"));
  EXPECT_THAT(refusal([](auto& o) { o.callbacks.save = nullptr; }), HasSubstr("callbacks"));
}

TEST_F(AttachTest, OnlyAVmThatBootsHereDoesWithoutAnAgent) {
  std::filesystem::rename(path_, path_ + ".down");
  EXPECT_THAT(refusal([](auto& o) { o.flags = PAGEFERRY_INCOMING; }), HasSubstr("agent running"));
  EXPECT_THAT(refusal([](auto& o) { o.source = "host-a"; }), HasSubstr("agent running"));
  EXPECT_TRUE(vmm::check_all_attached(path_, {}));

  pageferry_options chosen = options();
  ASSERT_NE(vm_ = pageferry_attach(&chosen), nullptr);
  EXPECT_THAT(pageferry_last_error(), HasSubstr("agent running"));
  EXPECT_FALSE(vmm::check_all_attached(path_, {}));

  std::filesystem::rename(path_ + ".down", path_);
  restart_agent();
  EXPECT_TRUE(vmm::check_all_attached(path_, {session().presence_id()}));
  must(agent_->begin(ledger_).get());
  pageferry_detach(std::exchange(vm_, nullptr));
  EXPECT_TRUE(vmm::check_all_attached(path_, {}));
}

TEST_F(AttachTest, AnAgentThatHangsUpOnceHasDiedAndOneThatKeepsDoingSoRefuses) {
  std::jthread refusing([&] {
    for (int i = 0; i < 3; ++i) accept();
  });
  EXPECT_THAT(refusal(), HasSubstr("admits user"));
  refusing.join();

  std::jthread dying([&] {
    Fd last = accept();
    listener_ = {};
  });
  pageferry_options chosen = options();
  EXPECT_NE(vm_ = pageferry_attach(&chosen), nullptr);
}

TEST_F(AttachTest, ReadsNoFurtherThanTheOptionsOfAnOlderHeader) {
  auto older = [](pageferry_options& o) {
    o.size = offsetof(pageferry_options, source);
    o.source = reinterpret_cast<const char*>(1);
    o.socket = "/nowhere";
    o.flags = PAGEFERRY_INCOMING;
  };
  EXPECT_THAT(refusal(older), HasSubstr("agent running"));
}

TEST_F(AttachTest, RefusesARegionThatIsNotMappedAsClaimed) {
  regions_[0] = {region_->page(0), 4 * kKiB, region_->fd(), 4 * kKiB};
  EXPECT_THAT(refusal(), HasSubstr("MAP_SHARED"));
  regions_[0] = {region_->page(0), 4 * kKiB, ledger_.get(), 0};
  EXPECT_THAT(refusal(), HasSubstr("MAP_SHARED"));
  regions_[0] = {region_->page(0), region_->bytes(), region_->fd(), 0};
  ::mmap(region_->page(1), 4 * kKiB, PROT_READ, MAP_PRIVATE | MAP_FIXED, region_->fd(), 4 * kKiB);
  EXPECT_THAT(refusal(), HasSubstr("MAP_SHARED"));
}

TEST_F(AttachTest, PassesOnTheAgentsRefusal) {
  std::jthread agent([&] { must(VmmSession::accept(accept(), kNever))->refuse("name is taken"); });
  EXPECT_THAT(refusal(), HasSubstr("name is taken"));
}

TEST_F(AttachTest, KeepsTryingWhenANewAgentRefuses) {
  attach();
  agent_.reset();
  must(VmmSession::accept(accept(), kNever))->refuse("not yet");
  accept();
  restart_agent();
  must(agent_->begin(ledger_).get());
}

TEST_F(AttachTest, ANonsensicalCommandDoesNotEndTheConnection) {
  attach();
  agent_.reset();
  Fd socket = accept();
  auto next = [&] {
    pollfd readable{.fd = socket.get(), .events = POLLIN};
    wait_for({&readable, 1});
    return must(vmm::receive(socket).message);
  };
  next();
  must(vmm::send(socket, vmm::Reply{}));
  ASSERT_EQ(::write(socket.get(), "junk", 4), 4);
  must(vmm::send(socket, vmm::Resume{}));
  EXPECT_TRUE(std::get<vmm::Reply>(next()).failure);
  EXPECT_FALSE(std::get<vmm::Reply>(next()).failure);
}

TEST_F(AttachTest, GivesNothingToAStrangerAtTheSocket) {
  if (::geteuid() != 0) GTEST_SKIP() << "it takes root to be somebody else";
  constexpr uid_t kStranger = 12345;
  std::jthread([&] {
    ::syscall(SYS_setresuid, -1, kStranger, -1);  // Unlike libc's, this changes only one thread.
    ::listen(listener_.get(), 8);
  }).join();
  EXPECT_THAT(refusal(), HasSubstr("user 12345"));
  EXPECT_EQ(vmm::receive(accept()).status, vmm::Received::Status::kClosed);

  ASSERT_EQ(::chown(directory_.c_str(), kStranger, 0), 0);
  attach();
}

TEST_F(AttachTest, ADeadVmmVouchesForNothingButItsMemoryLivesOn) {
  pid_t vmm = ::fork();
  if (vmm == 0) {
    std::fill_n(region_->page(0), region_->bytes(), 42);
    pageferry_options chosen = options();
    if (pageferry_attach(&chosen) != nullptr) ::pause();
    ::_exit(1);
  }
  restart_agent();
  const WriteTracker& writes = session().writes();
  Extent all = session().memory().layout().whole(0);
  auto vouched_for = [&] {
    uint64_t bytes = 0;
    std::ignore = writes.unwritten(all, [&](Extent run) { bytes += run.bytes; });
    return bytes;
  };
  EXPECT_TRUE(writes.start());
  EXPECT_TRUE(agent_->begin(ledger_).get());
  EXPECT_TRUE(writes.protect(all, [](Extent) {}));
  EXPECT_EQ(vouched_for(), all.bytes);

  ::kill(vmm, SIGKILL);
  ::waitpid(vmm, nullptr, 0);
  agent_->await_close();
  EXPECT_EQ(vouched_for(), 0);
  EXPECT_EQ(*session().memory().at(0, 4 * kKiB), std::byte{42});
  EXPECT_FALSE(session().faults().place(all, region_->file()));
}

}  // namespace
}  // namespace pageferry
