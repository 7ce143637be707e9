#include "agent/membership/foreign_vms.h"

#include <gmock/gmock.h>

#include <fstream>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Foreigners : public testing::Test {
 protected:
  void add_thread(int process, int id, const std::string& name, uint32_t flags = 0) {
    for (const std::string& place : {fmt::format("{}/task/{}", process, id), std::to_string(id)}) {
      std::filesystem::create_directories(proc_ / place);
      std::ofstream(proc_ / place / "comm") << name << '\n';
      std::ofstream(proc_ / place / "stat")
          << fmt::format("{} ({}) S 1 1 1 0 -1 {} 0\n", id, name, flags);
      std::ofstream(proc_ / place / "status") << fmt::format("Name:\tx\nTgid:\t{}\n", process);
    }
  }

  std::vector<std::string> names(pid_t known = 1) {
    std::vector<v1::Vm> vms(1);
    vms[0].set_pid(known);
    std::vector<std::string> found;
    auto sees_all = [](const std::filesystem::path&) { return Result<>(); };
    for (const v1::Vm& vm : ForeignVms("/", proc_, sees_all).list(vms, true))
      found.push_back(vm.name());
    return found;
  }

  ScratchDir dir_;
  const std::filesystem::path proc_ = dir_ / "proc";
};

TEST_F(Foreigners, AnOlderKernelNamesTheThreadThatMadeTheVm) {
  add_thread(10, 10, "odd) vmm");
  add_thread(10, 11, "maker");
  EXPECT_THAT(names(), IsEmpty());
  add_thread(12, 12, "kvm-nx-lpage-recovery-11", 0x200000);
  EXPECT_THAT(names(), ElementsAre("process 10"));
  EXPECT_THAT(names(/*known=*/10), IsEmpty());
}

TEST_F(Foreigners, AVmmThatExitsOrHasTheLibraryIsNone) {
  add_thread(10, 10, "qemu-system-x86", 0x4);
  add_thread(20, 20, "qemu-system-x86");
  EXPECT_THAT(names(), ElementsAre("process 20"));
  add_thread(20, 21, "pf-socket");
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(Foreigners, DebiansKvmIsOneBeforeItHasRun) {
  add_thread(10, 10, "kvm");
  EXPECT_THAT(names(), ElementsAre("process 10"));
}

TEST_F(Foreigners, WhatCannotBeReadMayBeOne) {
  std::filesystem::create_directories(proc_ / "10/task/10/comm");
  EXPECT_THAT(names(), ElementsAre("any VM"));
}

}  // namespace
}  // namespace pageferry
