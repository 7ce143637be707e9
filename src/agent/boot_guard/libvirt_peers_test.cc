#include "agent/boot_guard/libvirt_peers.h"

#include <gmock/gmock.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

TEST(LibvirtPeers, AreTheRemoteEndsAtLibvirtsPortsAndThenAtSshs) {
  ScratchDir tables;
  tables.write("tcp",
               "  sl  local_address rem_address   st\n"
               "   0: 00000000:407D 00000000:0000 0A\n"
               "   1: 0100010A:C000 0200010A:0016 01\n"
               "   2: 0100010A:407D 0300010A:C001 01\n"
               "   3: 0100010A:C002 0400010A:407D 06\n"
               "   4: 0100010A:C003 0400010A:0016 01\n");
  tables.write("tcp6",
               "   0: 000000FD000000000000000001000000:C004 "
               "000000FD000000000000000005000000:4082 01\n");
  EXPECT_THAT(find_libvirt_peers(tables.path()),
              testing::ElementsAre("fd00::5", "10.1.0.4", "10.1.0.2"));
}

}  // namespace
}  // namespace pageferry
