#include "vmm/presence.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <thread>

#include "os/scratch_dir.h"

namespace pageferry::vmm {
namespace {

namespace fs = std::filesystem;

class Presence : public testing::Test {
 protected:
  Presence() { fs::create_directory(run_); }

  ScratchDir root_;
  fs::path run_ = root_ / "run";
  fs::path socket_ = run_ / "vmm.sock";
};

TEST_F(Presence, ShowsEachVmmThatIsNotAttachedUntilItLetsGo) {
  EXPECT_TRUE(check_all_attached(socket_, {}));
  std::vector<std::vector<Fd>> held;
  for (PresenceId id : {0U, 7U, UINT32_MAX}) held.push_back(declare_presence(socket_, id).value());
  EXPECT_TRUE(check_all_attached(socket_, {UINT32_MAX, 7, 0, 8}));
  EXPECT_FALSE(check_all_attached(socket_, {7, UINT32_MAX}));
  EXPECT_FALSE(check_all_attached(socket_, {0, 6, 8, UINT32_MAX}));
  EXPECT_FALSE(check_all_attached(socket_, {0, 7}));
  EXPECT_TRUE(check_all_attached(run_ / "another-agent.sock", {}));
  held.clear();
  EXPECT_TRUE(check_all_attached(socket_, {}));
}

TEST_F(Presence, OutlastsTheSocketsDirectoryAndDoesNotNeedIt) {
  std::vector<Fd> before = declare_presence(socket_, 1).value();
  fs::remove(run_);
  std::vector<Fd> meanwhile = declare_presence(socket_, 2).value();
  EXPECT_FALSE(check_all_attached(socket_, {1, 2})) << "a missing directory proves nothing";
  fs::create_directory(run_);
  EXPECT_FALSE(check_all_attached(socket_, {1}));
  EXPECT_FALSE(check_all_attached(socket_, {2}));
  EXPECT_TRUE(check_all_attached(socket_, {1, 2}));
}

TEST_F(Presence, NeedsNoRightToTheAgentsDirectory) {
  if (::geteuid() != 0) GTEST_SKIP() << "it takes root to be somebody else";
  fs::permissions(run_, fs::perms::owner_all);
  Result<std::vector<Fd>> held;
  std::jthread([&] {
    ::syscall(SYS_setresuid, -1, 12345, -1);  // Unlike libc's, this changes only one thread.
    held = declare_presence(socket_, 1);
  }).join();
  ASSERT_TRUE(held);
  EXPECT_FALSE(check_all_attached(socket_, {}));
}

}  // namespace
}  // namespace pageferry::vmm
