#include "agent/host/vmms/vm_registry.h"

#include <sys/socket.h>

#include "memory/pagemap.h"
#include "memory/test_region.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

TEST(VmRegistry, AVmmHearsThatItIsAdmittedBeforeItHearsFromAMigration) {
  int ends[2];
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends), 0);
  Fd vmm(ends[0]), pagemap = must(open_own_pagemap());
  std::unique_ptr<TestRegion> region = TestRegion::create(4 * kKiB, 1);
  Userfaultfd userfaultfd = must(Userfaultfd::create());
  vmm::Attach attach{"db", {{region->file().vmm_address, region->bytes(), 0}}};
  must(vmm::send(vmm, attach, std::array{region->fd(), userfaultfd.fd(), pagemap.get()}));

  VmRegistry vms([](const VmmSession&) { return Result<>(); });
  must(vms.admit(must(VmmSession::accept(Fd(ends[1]), kNever)), v1::Vm::STATE_RUNNING));
  must(vms.find_running("db"))->pause([](auto) {});
  EXPECT_EQ(must(vmm::receive(vmm).message), vmm::Message(vmm::Reply{}));
}

}  // namespace
}  // namespace pageferry
