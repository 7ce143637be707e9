#include "base/disk_traits.h"

#include <gtest/gtest.h>

#include "base/traits.h"

namespace pageferry {
namespace {

DiskTraits overlay_on_a_base() {
  ImageTraits top{.name = "/top",
                  .backing_name = "base",
                  .is_writable = true,
                  .inode = 1,
                  .file_bytes = 64,
                  .modified_ns = 20};
  ImageTraits base{.name = "/base", .inode = 2, .file_bytes = 512, .modified_ns = 10, .digest = 7};
  return {.bytes = 1024, .is_at_rest = true, .images = {top, base}};
}

struct SameDisk : testing::Test {
  bool fits() const { return check_same_disk(source, destination).has_value(); }

  DiskTraits source = overlay_on_a_base(), destination = source;
};

TEST_F(SameDisk, SurvivesItsTextWhateverItsNames) {
  source.images[0].name = R"(/a "b" =\ c)";
  Traits traits{.obstacle = "a=b", .cpu_settings = {{"level", "13"}}, .disks = {{"00:02", source}}};
  EXPECT_EQ(Traits::parse(traits.text()), traits);
  for (const char* text : {"", "1024 0 0 0", "1024 0 0 0 \"/top\"", "words"})
    EXPECT_FALSE(DiskTraits::parse(text)) << text;
}

TEST_F(SameDisk, MayHaveOtherInodesOnEachHost) {
  for (ImageTraits& image : destination.images) image.inode += 100;
  EXPECT_TRUE(fits());
  ++source.images[0].modified_ns;
  EXPECT_FALSE(fits());
  source.is_at_rest = false;
  EXPECT_TRUE(fits());
}

TEST_F(SameDisk, MayLookOlderThroughAHostsCache) {
  for (ImageTraits& image : destination.images) --image.modified_ns;
  --destination.images[0].file_bytes;
  EXPECT_TRUE(fits());
}

TEST_F(SameDisk, MayHaveChangedIfOthersMayWriteItButHasItsLength) {
  source.images = {{.name = "/v", .is_shared = true, .inode = 1, .file_bytes = 8, .digest = 7}};
  destination = source;
  ++destination.images[0].modified_ns, ++destination.images[0].digest;
  EXPECT_TRUE(fits());
  ++destination.images[0].file_bytes;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, KeepsItsDetailsOnALineThatTheLastReleasePassesOver) {
  const std::string plain = source.text();
  source.takes_another_cd = true;
  source.images[1].storage = R"(nbd:a "b")";
  const Traits traits{.disks = {{"00:02", source}}};
  EXPECT_EQ(source.text(), plain);
  EXPECT_EQ(Traits::parse(traits.text()), traits);
  EXPECT_EQ(traits.text(traits.text().size() - 1), "");
}

TEST_F(SameDisk, IsOnNoOtherVolumeUnlessItIsCopied) {
  source.is_at_rest = false;
  source.images = {{.name = "/dev/sdb", .is_writable = true, .storage = "scsi:naa.1"}};
  destination = source;
  for (const char* storage : {"scsi:naa.1", "nvme:eui.2", ""}) {
    destination.images[0].storage = storage;
    EXPECT_TRUE(fits()) << storage;
  }
  destination.images[0].storage = "scsi:naa.2";
  EXPECT_FALSE(fits());
  source.is_copied = true;
  EXPECT_FALSE(fits()) << "the copy went elsewhere";
  destination.is_copied = true;
  EXPECT_TRUE(fits());
}

TEST_F(SameDisk, HasTheSameSamplesIfItIsADeviceWithoutAnIdentity) {
  source.images = {{.name = "/dev/drbd0", .is_writable = true, .file_bytes = 64, .digest = 7}};
  destination = source;
  EXPECT_TRUE(fits());
  destination.images[0].digest = 0;
  EXPECT_TRUE(fits()) << "fa98b1fa reads no samples of a device";
  destination.images[0].digest = 8;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, IsNoFileWithEqualSamplesIfItsMirrorWentElsewhere) {
  source.is_copied = true;
  ImageTraits &here = source.images[0], &there = destination.images[0];
  here.digest = there.digest = 7;
  source.sectors = destination.sectors = {{0, 7}};
  ++there.inode;
  EXPECT_TRUE(fits()) << "a copy that has kept its time";
  ++there.modified_ns;
  EXPECT_FALSE(fits());
  here.inode = 0;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, IsAVolumeWithEqualSectorsOrElseTheSameIdIfItsMirrorWentElsewhere) {
  source.images = destination.images = {{.name = "/v", .is_writable = true}};
  source.is_copied = true;
  ImageTraits &here = source.images[0], &there = destination.images[0];
  EXPECT_FALSE(fits());
  here.storage = there.storage = "nbd:v";
  EXPECT_TRUE(fits()) << "fa98b1fa tells of no sectors";
  source.sectors = {{0, 7}};
  EXPECT_FALSE(fits());
  for (uint64_t digest : {7, 8}) {
    destination.sectors = {{0, digest}};
    EXPECT_EQ(fits(), digest == 7);
  }
}

TEST_F(SameDisk, IsNoVolumeThatLacksALastWrite) {
  source.images = destination.images = {{.name = "/v", .is_writable = true}};
  source.format = "raw";
  source.sectors = {{0, 7}, {512, 8}};
  const Traits traits{.disks = {{"00:02", source}}};
  EXPECT_EQ(Traits::parse(traits.text()), traits);
  destination.sectors = {{0, 7}};
  EXPECT_TRUE(fits()) << "the other sector could not be read";
  destination.sectors[512] = 9;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, IsReadOnlyIfNothingElseIdentifiesIt) {
  EXPECT_FALSE(needs_sectors(source, destination));
  ++destination.images[0].inode;
  EXPECT_TRUE(needs_sectors(source, destination));
  for (const std::string storage : {"", "nbd:v", "lvm:v"}) {
    source.images = destination.images = {{.name = "/v", .storage = storage}};
    EXPECT_EQ(needs_sectors(source, destination), storage != "lvm:v");
  }
}

struct CopiedDisk : SameDisk {
  CopiedDisk() {
    source.is_copied = source.keeps_bases = destination.is_copied = true;
    destination.images[0].backing_name = "elsewhere";
    for (ImageTraits& image : destination.images) image.inode += 100, --image.modified_ns;
    source.images[1].data_digest = 5;
    destination.images[1].data_digest = 6;
  }
};

TEST_F(CopiedDisk, NeedsTheSameBaseUnlessThatIsCopiedToo) {
  EXPECT_FALSE(fits());
  destination.images[1].data_digest = 5;
  EXPECT_TRUE(fits());
  destination.images.pop_back();
  EXPECT_FALSE(fits());
  source.keeps_bases = false;
  EXPECT_TRUE(fits());
}

TEST_F(CopiedDisk, GoesBySamplesOfABaseOnANetworkFileSystem) {
  destination.images[1].data_digest = 0;
  EXPECT_TRUE(fits());
  ++destination.images[1].digest;
  EXPECT_FALSE(fits());
}

TEST_F(CopiedDisk, MayHaveAnotherBaseIfNovaMakesThatOnEachHost) {
  auto fits_with = [&](const char* name) {
    source.images[1].name = destination.images[1].name = name;
    return fits();
  };
  EXPECT_TRUE(fits_with("/var/lib/nova/instances/_base/swap_512"));
  EXPECT_TRUE(fits_with("/var/lib/nova/instances/_base/ephemeral_10_40d1d2c"));
  EXPECT_FALSE(fits_with("/var/lib/nova/instances/_base/40d1d2c"));
  EXPECT_FALSE(fits_with("/swap_1/swap_service.img"));
}

TEST_F(CopiedDisk, KeepsItsBasesOnlyIfItsDetailsSaySo) {
  const Traits traits{.disks = {{"00:02", source}}};
  EXPECT_EQ(Traits::parse(traits.text()), traits);
  DiskTraits released = overlay_on_a_base();
  released.parse_details(R"(0 "local:a" "local:b")");
  EXPECT_TRUE(released.images[1].storage == "local:b" && !released.keeps_bases);
}

TEST_F(SameDisk, IsNotKnownByAnInodeOfAnotherHostsOwnFileSystem) {
  --destination.images[0].modified_ns;
  source.images[0].storage = "local:a";
  EXPECT_TRUE(fits()) << "the destination may have mounted it from the source";
  destination.images[0].storage = "local:b";
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, MayBeAnotherCdOnlyIfTheGuestIsToldSo) {
  source.images = {{.name = "/cd", .inode = 1, .modified_ns = 1, .data_digest = 7}};
  destination.images = {{.name = "/cd", .inode = 2, .modified_ns = 2, .data_digest = 8}};
  auto can_run = [&] {
    return check_can_run({.disks = {{"cd", source}}}, {.disks = {{"cd", destination}}}).has_value();
  };
  EXPECT_FALSE(can_run());
  destination.takes_another_cd = true;
  EXPECT_TRUE(can_run() && needs_change_of_cd(source, destination));
  destination.images[0].data_digest = 7;
  EXPECT_TRUE(can_run() && !needs_change_of_cd(source, destination));
  destination.images[0].is_being_read = true;
  EXPECT_FALSE(can_run() || needs_change_of_cd(source, destination));
}

TEST_F(SameDisk, MayBeLargerOnlyIfItIsRaw) {
  ++destination.bytes;
  EXPECT_FALSE(fits());
  source.is_raw = true;
  EXPECT_TRUE(fits());
  destination.bytes -= 2;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, HasTheBaseThatItsHeaderNowNamesThoughThatIsNoFile) {
  source.images[1] = {.name = "/dev/new"};
  destination.images[1] = {.name = "/dev/old"};
  EXPECT_TRUE(fits());
  source.images[0].backing_name = "/dev/new";
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, HasNoOtherBaseUntilAllOfBothHasBeenRead) {
  ImageTraits &here = source.images[1], &there = destination.images[1];
  ++there.inode;
  ++there.modified_ns;
  EXPECT_FALSE(fits());
  there.data_digest = 9;
  here.is_being_read = true;
  EXPECT_FALSE(fits());
  source.is_at_rest = false;
  EXPECT_TRUE(fits());
  here.is_being_read = false;
  here.data_digest = 8;
  EXPECT_FALSE(fits());
}

TEST_F(SameDisk, HasNoReplacedBaseThoughTheSamplesAgree) {
  ++destination.images[1].inode;
  ++destination.images[1].modified_ns;
  source.images[1].data_digest = destination.images[1].data_digest = 9;
  EXPECT_TRUE(fits());
  source.images[1].is_replaced = true;
  EXPECT_FALSE(fits());
}

}  // namespace
}  // namespace pageferry
