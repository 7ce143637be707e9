#include "agent/config/config.h"

#include <gmock/gmock.h>

#include "os/scratch_dir.h"

namespace pageferry {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Config, ReadsValuesAndKeepsDefaults) {
  ScratchDir dir;
  Config config = load_config(dir.write("a.toml", R"(
    state_dir = "state"
    local.api_users = ["root", 1000]
    launcher.command = ["vmm", "--incoming"]
    [link]
    rate = "9Gbit"
    silence = "1s"
    bulk_lanes = 7
    [threads]
    cpus = "0-2,8"
    realtime = false)"))
                      .value();
  EXPECT_EQ(config.state_dir, dir / "state");
  EXPECT_THAT(config.local.api_users, ElementsAre(0, 1000));
  EXPECT_THAT(config.launcher.command, ElementsAre("vmm", "--incoming"));
  EXPECT_EQ(config.link.rate, Rate::gbit(9));
  EXPECT_EQ(config.link.silence, 1s);
  EXPECT_EQ(config.link.bulk_lanes, 7);
  EXPECT_THAT(config.threads.cpus, ElementsAre(0, 1, 2, 8));
  EXPECT_FALSE(config.threads.realtime);
  EXPECT_EQ(config.link.urgent_port, 7420);
  EXPECT_TRUE(config.tls);
}

TEST(Config, AnEmptyFileIsValidButAMissingOneIsNot) {
  ScratchDir dir;
  EXPECT_TRUE(load_config(dir.write("a.toml", "")));
  EXPECT_TRUE(load_config(dir.write("a.toml", "migration.early_postcopy = false")));
  EXPECT_FALSE(load_config(dir / "b.toml"));
  EXPECT_FALSE(load_config(dir.path()));
}

TEST(Config, AMistakeNamesTheFileTheLineAndTheKey) {
  const std::pair<const char*, const char*> mistakes[] = {
      {"[link]\nrat = 1", "a.toml:2: link.rat: unknown key"},
      {"\n[lnk]", "a.toml:2: lnk: unknown key"},
      {"'link.rate' = '1Gbit'", "a.toml:1: link.rate: unknown key"},
      {"tls = false", "a.toml:1: tls: must be a table"},
      {"link.rate = 25", "link.rate: \"25\" is not a number with a unit"},
      {"link.silence = '1ms'", "link.silence: must be from"},
      {"link.bulk_lanes = 9", "link.bulk_lanes: must be a whole number from 1 to 8"},
      {"link.urgent_port = '80'", "link.urgent_port: must be a whole number"},
      {"\nlink.urgent_port = 7421", "a.toml:2: link.urgent_port: must differ from link.bulk_port"},
      {"log_level = 'loud'", "log_level: must be one of"},
      {"local.vmm_users = [0, 'no such user']", "local.vmm_users: entry 2"},
      {"local.vm_owners = ['db']", "local.vm_owners: must list VMs with a user"},
      {"local.vm_owners = ['db:no such user']", "local.vm_owners: must list VMs with a user"},
      {"local.vmm_users = [-1]", "local.vmm_users: entry 1"},
      {"launcher.command = 'vmm'", "launcher.command: must be a list"},
      {"libvirt.max_postcopy = '2s'", "libvirt.max_postcopy: needs libvirt.postcopy_command"},
      {"threads.cpus = '3-1'", "threads.cpus: must be"},
      {"threads.cpus = '0-99999'", "threads.cpus: must be"},
      {"threads.realtime = 1", "threads.realtime: must be true or false"},
      {"migration.early_postcopy = true", "early_postcopy: has been removed"},
      {"\n\n= broken", "a.toml:3: "},
  };
  ScratchDir dir;
  for (auto [text, expected] : mistakes) {
    Result<Config> config = load_config(dir.write("a.toml", text));
    ASSERT_FALSE(config) << text;
    EXPECT_THAT(config.error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace pageferry
