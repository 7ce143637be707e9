#include "agent/membership/uplink.h"

#include <gmock/gmock.h>

#include <thread>

#include "agent/api/fake_control.h"
#include "agent/host/resources/fake_pool.h"
#include "agent/host/resources/host_facts.h"
#include "agent/membership/disk_store.h"
#include "base/fleet_timing.h"
#include "os/reboot_notice.h"
#include "os/scratch_dir.h"

namespace pageferry {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

// Once it stalls between deciding and sending, as a paused process would.
class StallingPlanner final : public v1::Hosts::Service {
 public:
  std::atomic<bool> has_heard_of_late = false;

 private:
  grpc::Status Attend(grpc::ServerContext*,
                      grpc::ServerReaderWriter<v1::Orders, v1::Report>* stream) override {
    for (v1::Report report; stream->Read(&report);) {
      bool stalls = answers_++ == 0;
      for (const v1::Migration& move : report.migrations()) {
        if (move.vm() == "late" && move.outcome() == v1::OUTCOME_FAILED) has_heard_of_late = true;
      }
      v1::Orders orders;
      orders.set_number(report.number());
      orders.set_answers(report.number());
      orders.add_migrate()->set_vm(stalls ? "late" : "timely");
      if (stalls) std::this_thread::sleep_for(kOrderLife + 50ms);
      stream->Write(orders);
    }
    return grpc::Status::OK;
  }

  std::atomic<int> answers_ = 0;
};

TEST(Uplink, IgnoresOrdersThatMayHaveOutlivedTheirLease) {
  StallingPlanner planner;
  std::unique_ptr<grpc::Server> server =
      grpc::ServerBuilder().RegisterService(&planner).BuildAndStart();
  FakeControl control;
  MemoryStore store;
  Uplink uplink(
      control, store, {server->InProcessChannel({})}, [](auto) { return v1::HostFacts(); }, [] {});
  while (!testing::Value(control.calls(), Contains(HasSubstr("timely")))) {
    uplink.step();
    std::this_thread::sleep_for(10ms);
  }
  EXPECT_THAT(control.calls(), Not(Contains(HasSubstr("late"))));
  EXPECT_TRUE(planner.has_heard_of_late);
}

TEST(DiskStore, KeepsAGrantForOneBootOrUntilItIsGivenBack) {
  ScratchDir dir;
  auto open = [&](const char* boot_id) {
    std::filesystem::remove(dir / "vmm.sock.reboot");
    return DiskStore(dir / "state", dir / "vmm.sock", boot_id, [] {});
  };
  open("first").set_granted(true, 7);
  EXPECT_EQ(open("first").grant_number(), 7);
  EXPECT_TRUE(open("first").granted());
  EXPECT_FALSE(open("second").granted());
  open("first").set_granted(false, 0);
  EXPECT_FALSE(open("first").granted());
}

TEST(DiskStore, PostsItsGrantWhereALinkToTheSocketLeads) {
  ScratchDir dir;
  dir.write("vmm.sock", "");
  std::filesystem::create_symlink(dir / "vmm.sock", dir / "link");
  DiskStore store(dir / "state", dir / "vmm.sock", "boot", [] {});
  store.set_granted(true, 7);
  EXPECT_FALSE(reboot_notice::check_none(dir / "link"));
  store.set_granted(false, 0);
  EXPECT_TRUE(reboot_notice::check_none(dir / "link"));
}

TEST(DiskStore, ClaimsNothingThatItCouldNotWriteAndTriesAgain) {
  ScratchDir dir;
  std::filesystem::create_symlink("/nowhere", dir / "state");
  v1::SealedIntent copy;
  copy.set_version(7);
  copy.set_intent(std::string(kMiB, 'x'));
  DiskStore store(dir / "state", dir / "vmm.sock", "boot", [] {});
  store.keep_copy(copy);
  while (store.problem().empty()) std::this_thread::sleep_for(1ms);
  store.set_granted(true, 7);
  EXPECT_FALSE(store.granted());
  EXPECT_EQ(store.copy_version(), 0);

  std::filesystem::remove(dir / "state");
  while (store.copy_version() != 7) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(store.problem(), "");
  EXPECT_EQ(DiskStore(dir / "state", dir / "vmm.sock", "next boot", [] {}).copy().intent().size(),
            kMiB);
}

TEST(HostFacts, LeaveOutHugePagesThatOthersHoldOrHaveReserved) {
  ScratchDir root;
  fake_pool(root, /*total=*/100, /*free=*/40, /*reserved=*/5);
  std::vector<v1::Vm> vms(1);
  v1::Region& region = *vms[0].add_regions();
  region.set_bytes(50 * kGiB);
  region.set_page_bytes(kGiB);
  EXPECT_THAT(memory_for_vms(vms, root / ""), Contains(RegionShape{85 * kGiB, kGiB}));
}

TEST(HostFacts, DoNotCountSmallPagesTwiceThatAVmHasYetToTake) {
  ScratchDir root;
  root.write("proc/meminfo", "MemAvailable: 20480 kB\n");
  std::vector<v1::Vm> vms(1);
  vms[0].set_unallocated_bytes(12 * kMiB);
  v1::Region& region = *vms[0].add_regions();
  region.set_bytes(16 * kMiB);
  region.set_page_bytes(4 * kKiB);
  EXPECT_THAT(memory_for_vms(vms, root / ""), Contains(RegionShape{24 * kMiB, 4 * kKiB}));
}

}  // namespace
}  // namespace pageferry
