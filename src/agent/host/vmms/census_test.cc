#include "agent/host/vmms/census.h"

#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

class CensusTest : public testing::Test {
 protected:
  void SetUp() override {
    if (::geteuid() != 0) GTEST_SKIP() << "it takes root to be somebody else";
    config_.local.api_socket = dir_ / "api.sock";
    config_.local.vmm_socket = dir_ / "vmm.sock";
    config_.fleet.boot_id_file = dir_ / "boot_id";
    config_.fleet.planners = {"any"};
  }

  void TearDown() override {
    for (pid_t child : children_) ::kill(child, SIGKILL), ::waitpid(child, nullptr, 0);
  }

  // It has no thread of the library's, and holds the locks of the VMM 7.
  v1::Vm start_vmm_as(uid_t user) {
    std::vector<Fd> locks = vmm::declare_presence(config_.local.vmm_socket, 7).value();
    pid_t child = ::fork();
    if (child == 0) {
      ::syscall(SYS_setresuid, user, user, user);
      ::prctl(PR_SET_NAME, "a-kind-of-vmm");
      for (::kill(::getpid(), SIGSTOP);;) ::pause();
    }
    ::waitpid(children_.emplace_back(child), nullptr, WUNTRACED);
    v1::Vm vm;
    vm.set_pid(child);
    vm.set_presence_id(7);
    return vm;
  }

  void end_first() {
    ::kill(children_.front(), SIGKILL), ::waitpid(children_.front(), nullptr, 0);
    children_.erase(children_.begin());
  }

  ScratchDir dir_;
  Config config_;
  std::vector<pid_t> children_;
};

TEST_F(CensusTest, AVmmThatWasAdmittedCountsForTheNextAgentWhoeverItsUserIs) {
  std::vector<v1::Vm> vms = {start_vmm_as(12345)};
  EXPECT_TRUE(Census(config_).check_all_among(vms));
  EXPECT_FALSE(Census(config_).check_all_among({}));
  end_first();
  EXPECT_TRUE(Census(config_).check_all_among({}));
}

TEST_F(CensusTest, SoDoesOneThatHasForkedAndLeftItsThreadsBehind) {
  std::vector<v1::Vm> vms = {start_vmm_as(0)};
  EXPECT_TRUE(Census(config_).check_all_among(vms));
  start_vmm_as(0);
  end_first();
  EXPECT_FALSE(Census(config_).check_all_among({}));
}

}  // namespace
}  // namespace pageferry
