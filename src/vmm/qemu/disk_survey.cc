#include "vmm/qemu/disk_survey.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#define XXH_INLINE_ALL  // So that no further library is loaded into QEMU.
#include <xxhash.h>

#include "base/units.h"
#include "vmm/qemu/safety.h"

namespace pageferry::qemu {
namespace {

// The agent waits a second for a description.
constexpr Duration kPatience = 800ms;

// Both hosts have to take the same samples.
constexpr uint64_t kSamples = 32;
constexpr uint64_t kSampleBytes = 64 * kKiB;

// They are spread evenly, from the file's start to its end. Returns 0 if one cannot be read.
uint64_t digest_of(const block_layer::Image& image) {
  struct alignas(4 * kKiB) Sample : std::array<char, kSampleBytes> {};
  auto sample = std::make_unique<Sample>();
  uint64_t pieces = (image.traits.file_bytes + kSampleBytes - 1) / kSampleBytes, digest = 0;
  for (uint64_t index = 0; index < std::min(pieces, kSamples); ++index) {
    uint64_t piece = pieces <= kSamples ? index : index * (pieces - 1) / (kSamples - 1);
    uint64_t offset = piece * kSampleBytes;
    uint64_t bytes = std::min(kSampleBytes, image.traits.file_bytes - offset);
    ssize_t count =
        ::pread(image.file.get(), sample->data(), kSampleBytes, static_cast<off_t>(offset));
    if (std::cmp_not_equal(count, bytes)) return 0;
    digest = XXH64(sample->data(), bytes, digest);
  }
  return digest;
}

bool is_same_file(const struct stat& one, const struct stat& other) {
  if (!S_ISREG(one.st_mode)) return one.st_rdev == other.st_rdev;
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

}  // namespace

Result<bool> DiskSurvey::identify(block_layer::Image& image, Sampling sampling) {
  if (!image.file) return true;
  ImageTraits& traits = image.traits;
  // This has a network file system ask its server. If it fails, fstat() tells what is known.
  struct statx fresh{};
  ::statx(image.file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fresh);
  struct stat opened{}, named{};
  if (::fstat(image.file.get(), &opened) != 0)
    return fail_errno("looking at the file that QEMU has open as {}", traits.name);
  bool has_name = ::stat(traits.name.c_str(), &named) == 0;
  // A manager that passes a descriptor names it so.
  bool is_removed = !has_name && errno == ENOENT && !traits.name.starts_with("/dev/fdset/");
  traits.is_replaced = has_name && !is_same_file(opened, named);
  if (S_ISREG(opened.st_mode)) {
    traits.inode = opened.st_ino;
    traits.file_bytes = opened.st_size;
    traits.modified_ns = opened.st_mtim.tv_sec * (1s / 1ns) + opened.st_mtim.tv_nsec;
    Version version{opened.st_dev, traits.inode, traits.file_bytes, traits.modified_ns};
    auto [sampled, digest] = digests_.with([&](auto& known) { return known[traits.name]; });
    if (sampled == version) traits.digest = digest;
    Sampling needed = traits.is_writable ? Sampling::kAll : Sampling::kReadOnly;
    if (traits.digest == 0 && sampling >= needed) {
      traits.digest = digest_of(image);
      digests_.with([&](auto& known) { known[traits.name] = {version, traits.digest}; });
    }
  }
  return !is_removed && !traits.is_replaced;
}

Result<Traits::Disks> DiskSurvey::take(Sampling sampling) {
  std::vector<block_layer::Drive> drives;
  bool is_waiting = false;
  {
    BigLock lock(qemu_);
    is_waiting = block_layer::awaits_vm();
    PF_TRY(is_waiting ? block_layer::check_readable() : block_layer::check_can_let_go());
    drives = PF_TRY(block_layer::drives(qemu_));
  }
  Traits::Disks disks;
  for (block_layer::Drive& drive : drives) {
    for (block_layer::Image& image : drive.images) {
      bool has_its_name = PF_TRY(identify(image, drive.is_flash ? Sampling::kNone : sampling));
      if (is_waiting && !has_its_name) {
        return fail(Error::Kind::kRefused,
                    "{} was removed or replaced after QEMU had opened it. Start that QEMU anew",
                    image.traits.name);
      }
      drive.traits.images.push_back(image.traits);
    }
    // Each host may have its own file for a flash, whose contents travel with the devices' state.
    if (!drive.is_flash) disks[drive.address] = drive.traits;
  }
  return disks;
}

Result<Traits::Disks> DiskSurvey::take_in_time() {
  // One that has been waiting may tell of what was.
  if (under_way_.valid() && under_way_.wait_for(0s) != std::future_status::ready) return {};
  auto look = [this]() -> Result<Traits::Disks> {
    Sampling sampling = Sampling::kAll;
    if (BigLock lock(qemu_); block_layer::awaits_vm()) {
      sampling = Sampling::kReadOnly;  // What the source may yet write stays out of our cache.
    } else if (block_layer::has_inactive()) {
      return {};  // A VM that has been saved can move even if this host has lost its storage.
    }
    return take(sampling);
  };
  // QEMU may submit the guest's requests on this thread, and io_uring cancels them if it exits.
  has_thread_ = has_thread_ || start_thread("pf-disks", [this] {
                  for (;;) {
                    is_due_.wait(false);
                    is_due_ = false;
                    std::exchange(next_look_, {})();
                  }
                });
  if (!has_thread_) return {};
  next_look_ = std::packaged_task([look] { return catching(look); });
  under_way_ = next_look_.get_future();
  is_due_ = true;
  is_due_.notify_one();
  if (under_way_.wait_for(kPatience) != std::future_status::ready) return {};
  return under_way_.get();
}

}  // namespace pageferry::qemu
