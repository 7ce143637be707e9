#include "vmm/qemu/launch/hazards.h"

#include <gmock/gmock.h>

#include <vector>

#include "os/scratch_dir.h"

namespace pageferry::qemu {
namespace {

using testing::HasSubstr;

std::string objection(std::vector<std::string> words) {
  words.insert(words.begin(), "/usr/bin/qemu-system-x86_64");
  Result<> checked = check_command(words);
  return checked ? "" : checked.error().message;
}

TEST(Hazards, AreFoundInEverySpelling) {
  for (const char* device :
       {"virtio-balloon", "virtio-balloon-pci,id=b", "id=b,driver=virtio-balloon",
        R"({"id": "b", "driver": "virtio-balloon-pci"})"}) {
    EXPECT_THAT(objection({"-device", device}), HasSubstr("balloon punches holes")) << device;
    EXPECT_THAT(objection({"--device", device}), HasSubstr("balloon punches holes")) << device;
  }
  EXPECT_THAT(objection({"-netdev", "type=vhost-user,id=n"}), HasSubstr("another process"));
  EXPECT_THAT(objection({"-device", "vfio-pci,host=01:00.0"}), HasSubstr("passthrough"));
  EXPECT_THAT(objection({"-object", "sev-guest,id=s"}), HasSubstr("encrypted"));
  EXPECT_THAT(objection({"-m", "1G", "-daemonize"}), HasSubstr("fork"));
  EXPECT_THAT(objection({"-run-with", "async-teardown=on,user=vm"}), HasSubstr("as that user"));
  EXPECT_THAT(objection({"-run-with", "chroot=/empty"}), HasSubstr("needs /proc"));
  EXPECT_EQ(objection({"-run-with", "async-teardown=on"}), "");
}

TEST(Hazards, IncludeEveryBalloonAndBlockDriversThatReachGuestMemory) {
  EXPECT_THAT(objection({"-device", "hv-balloon"}), HasSubstr("punches holes"));
  EXPECT_THAT(objection({"-blockdev", "driver=virtio-blk-vhost-user,path=s"}),
              HasSubstr("another process"));
  for (std::string driver : {"nvme", "virtio-blk-vhost-vdpa", "virtio-blk-vfio-pci"}) {
    EXPECT_THAT(objection({"-blockdev", driver + ",node-name=d"}), HasSubstr("passthrough"));
  }
  EXPECT_EQ(objection({"-blockdev", "file,node-name=nvme", "-device", "nvme,drive=nvme"}), "");
}

TEST(Hazards, AreNotSeenInNames) {
  EXPECT_EQ(objection({"-name", "vfio", "-device", "virtio-net-pci,id=vhost-user", "-device"}), "");
}

TEST(Hazards, IncludeAWrapperThatWouldGetTheAdapter) {
  EXPECT_FALSE(check_command(std::vector<std::string>{"taskset", "1", "qemu-system-x86_64"}));
}

TEST(Hazards, AMemoryFileIsLockedOnceAndNotMadeThroughALink) {
  ScratchDir dir;
  auto lock = [&](const char* name) {
    std::string object = "memory-backend-file,mem-path=" + (dir / name).native();
    return lock_memory_files(
        std::vector<std::string>{"qemu", "-object", object, "-object", object});
  };
  EXPECT_EQ(lock("ram").value().size(), 1);
  std::filesystem::create_symlink(dir / "target", dir / "link");
  EXPECT_TRUE(lock("link"));
  EXPECT_FALSE(std::filesystem::exists(dir / "target"));
}

}  // namespace
}  // namespace pageferry::qemu
