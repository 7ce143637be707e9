#include "vmm/libvirt/command_line.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/domain_ticket.h"

namespace pageferry::libvirt {
namespace {

constexpr const char* kUuid = "0f5c1b7e-41d2-4f0e-9f6b-2a1c3d4e5f60";

std::optional<DomainCommand> read(const std::string& name, const std::string& uuid = kUuid) {
  return read_command(std::vector<std::string>{
      "qemu", "-name", "guest=" + name + ",debug-threads=on", "-uuid", uuid, "-chardev",
      "socket,id=charchannel0,fd=30,server=on", "-chardev",
      "socket,id=charmonitor,fd=31,server=on,wait=off", "-incoming", "defer"});
}

TEST(CommandLine, FindsTheDomainAndItsMonitor) {
  DomainCommand command = read("db1").value();
  EXPECT_EQ(command, (DomainCommand{"db1", command.ticket, true, 31, 8, command.ticket}));
}

TEST(CommandLine, ANameThatWeDoNotAllowGivesWayToTheUuid) {
  for (const char* name : {"my db", "a,,b", ""}) EXPECT_EQ(read(name).value().name, kUuid);
}

TEST(CommandLine, TheTicketFollowsTheUuidAndNotTheName) {
  EXPECT_EQ(read("db1").value().ticket, read("db2").value().ticket);
  EXPECT_NE(read("db1").value().ticket, read("db1", "1" + std::string(kUuid + 1)).value().ticket);
}

TEST(CommandLine, ADomainThatGoesByItsUuidHasTheTicketOfItsName) {
  EXPECT_EQ(read("my db").value().ticket, domain_ticket("my db"));
  EXPECT_EQ(read("a,,b,,").value().ticket, domain_ticket("a,b,"));
}

TEST(CommandLine, AProbeIsNoDomain) {
  EXPECT_FALSE(read_command(std::vector<std::string>{"qemu", "-S", "-machine", "none", "-qmp",
                                                     "unix:qmp.monitor,server=on", "-daemonize"}));
}

}  // namespace
}  // namespace pageferry::libvirt
