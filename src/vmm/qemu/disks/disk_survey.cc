#include "vmm/qemu/disks/disk_survey.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/units.h"
#include "os/side_by_side.h"
#include "os/storage_identity.h"
#include "os/wait.h"
#include "vmm/qemu/disks/write_hook.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/rbd/hook.h"
#include "vmm/qemu/rbd/paths.h"

namespace pageferry::qemu {
namespace {

// The agent waits a second for a description.
constexpr Duration kPatience = 800ms;

int64_t time_of(const struct stat& file) { return std::get<int64_t>(version_of(file)); }

bool is_base(const ImageTraits& image) { return !image.is_writable && !image.is_shared; }

std::optional<FileVersion> version_of_base(const block_layer::Image& image) {
  struct stat file{};
  if (!is_base(image.traits) || ::fstat(image.file.get(), &file) != 0 || !S_ISREG(file.st_mode))
    return std::nullopt;
  return version_of(file);
}

bool is_same_file(const struct stat& one, const struct stat& other) {
  if (!S_ISREG(one.st_mode)) return one.st_rdev == other.st_rdev;
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

// Hosts may reach one volume at other addresses, so those are left out. So is iSCSI, where each
// host may have a target and a LUN of its own.
std::string identify_network_disk(const std::string& name) {
  if (name.starts_with("nbd://") || name.starts_with("nbd+unix://")) {
    const std::string url = name.substr(0, name.find("?socket="));
    const size_t slash = url.find('/', url.find("//") + 2);
    const std::string exported = slash == std::string::npos ? "" : url.substr(slash + 1);
    return exported.empty() ? exported : "nbd:" + exported;
  }
  std::string path = path_for_fence(name);
  if (!path.starts_with("rbd:")) return {};
  // The id outlives a rename, and differs from that of a namesake in another cluster.
  const uint64_t id = identify_rbd_image(path);
  return id != 0 ? fmt::format("rbd-id:{:x}", id) : path;
}

bool can_read_rbd(const std::string& name) { return can_read_rbd_image(path_for_fence(name)); }

}  // namespace

// An update may lie between any samples, so all of both files is read, once.
void DiskSurvey::follow_name(block_layer::Image& image, bool may_read) {
  struct stat opened{}, named{};
  const char* name = image.traits.name.c_str();
  if (!image.file || image.traits.is_writable || ::fstat(image.file.get(), &opened) != 0 ||
      ::stat(name, &named) != 0 || !S_ISREG(opened.st_mode) || !S_ISREG(named.st_mode) ||
      is_same_file(opened, named))
    return;
  // A copy that has kept its time is known by its samples.
  if (opened.st_size == named.st_size && time_of(opened) == time_of(named)) return;
  Fd successor(::open(name, O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!successor || ::fstat(successor.get(), &named) != 0) return;

  auto has_same_data = [&] {
    auto digest_of = [&](const Fd& file) {
      return digest_of_data(file, image.kind, [](uint64_t) { return true; });
    };
    const uint64_t digest = digest_of(successor);
    if (digest == 0 || digest != digest_of(image.file)) return false;
    bases_.note(image.traits.name, version_of(named), digest);
    return true;
  };
  std::scoped_lock lock(comparing_);
  std::pair both(version_of(opened), version_of(named));
  if (may_read && !are_equal_.contains(both)) {
    being_compared_.store(image.traits.name);
    are_equal_[both] = has_same_data();
    being_compared_.store({});
  }
  if (are_equal_.contains(both) && are_equal_[both]) image.file = std::move(successor);
}

DiskSurvey::Sighting DiskSurvey::look_at(block_layer::Image& image) {
  ImageTraits& traits = image.traits;
  traits.storage = image.file ? identify_storage(image.file) : identify_network_disk(traits.name);
  if (!image.file) return {};
  // This has a network file system ask its server. If it fails, fstat() tells what is known.
  struct statx fresh{};
  ::statx(image.file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fresh);
  struct stat opened{}, named{};
  if (::fstat(image.file.get(), &opened) != 0)
    return {.opened = fail_errno("looking at the file that QEMU has open as {}", traits.name)};
  bool has_name = ::stat(traits.name.c_str(), &named) == 0;
  // A manager that passes a descriptor names it so.
  bool is_removed = !has_name && errno == ENOENT && !traits.name.starts_with("/dev/fdset/");
  traits.is_replaced = has_name && !is_same_file(opened, named);
  return {.opened = opened, .has_its_name = !is_removed && !traits.is_replaced};
}

void DiskSurvey::identify(block_layer::Image& image, const struct stat& opened, Sampling sampling) {
  ImageTraits& traits = image.traits;
  if (S_ISREG(opened.st_mode)) {
    traits.inode = opened.st_ino;
    traits.file_bytes = opened.st_size;
    traits.modified_ns = time_of(opened);
    Digests digests = digests_.with([&](auto& known) { return known[traits.name]; });
    if (digests.version != version_of(opened)) digests = {version_of(opened)};
    Sampling needed = traits.is_writable ? Sampling::kAll : Sampling::kReadOnly;
    if (digests.of_file == 0 && sampling >= needed) {
      digests.of_file = digest_of_samples(image.file, traits.file_bytes);
      digests_.with([&](auto& known) { known[traits.name] = digests; });
    }
    traits.digest = digests.of_file;
    if (is_base(traits)) {
      bases_.follow(image, digests.version);
      if (sampling >= needed) bases_.begin(image, digests.version);
      bases_.tell(traits, digests.version);
    }
  }
}

Result<Traits::Disks> DiskSurvey::take(Sampling sampling, Purpose purpose) {
  std::vector<block_layer::Drive> drives;
  Traits::Disks disks;
  bool is_waiting = false;
  {
    BigLock lock(qemu_);
    block_layer::watch_present_nodes();
    is_waiting = block_layer::awaits_vm();
    PF_TRY(is_waiting ? block_layer::check_readable(can_read_rbd)
                      : block_layer::check_can_let_go());
    drives = PF_TRY(block_layer::drives(qemu_));
    disks = list_others_();
  }
  // Samples can take so long that a description has to go without them, and tell of a reading.
  for (block_layer::Drive& drive : drives) {
    if (drive.is_flash) continue;
    for (block_layer::Image& image : drive.images) {
      if (!is_waiting) follow_name(image, sampling != Sampling::kNone);
      const std::optional<FileVersion> version = version_of_base(image);
      if (!version || sampling == Sampling::kNone) continue;
      bases_.watch(image);
      if (purpose == Purpose::kPause) bases_.forget_if_mapped(image);
      bases_.follow(image, *version);
      bases_.begin(image, *version);
    }
  }
  std::vector<block_layer::Image*> images;
  for (block_layer::Drive& drive : drives) {
    for (block_layer::Image& image : drive.images) images.push_back(&image);
  }
  std::vector<Sighting> sightings(images.size());
  run_side_by_side(images.size(),
                   [&](size_t index) { sightings[index] = look_at(*images[index]); });
  for (auto sighting = sightings.begin(); block_layer::Drive & drive : drives) {
    for (block_layer::Image& image : drive.images) {
      const auto& [opened, has_its_name] = *sighting++;
      identify(image, PF_TRY(opened), drive.is_flash ? Sampling::kNone : sampling);
      if (is_waiting && !has_its_name) {
        return fail(Error::Kind::kRefused,
                    "{} was removed or replaced after QEMU had opened it. Start that QEMU anew",
                    image.traits.name);
      }
      drive.traits.images.push_back(image.traits);
    }
    drive.traits.takes_another_cd = changes_cds_ && is_waiting && drive.is_cd;
    // Each host may have its own file for a flash, whose contents travel with the devices' state.
    if (!drive.is_flash) disks[drive.address] = drive.traits;
  }
  // A network file system hears of each close().
  run_side_by_side(images.size(), [&](size_t index) { images[index]->file = {}; });
  return disks;
}

void DiskSurvey::read_ahead() {
  Result<std::vector<block_layer::Drive>> drives;
  {
    BigLock lock(qemu_);
    drives = block_layer::drives(qemu_);
  }
  if (!drives) return;
  for (const block_layer::Drive& drive : *drives) {
    for (const block_layer::Image& image : drive.images) {
      if (auto version = version_of_base(image); version && !drive.is_flash)
        bases_.begin(image, *version);
    }
  }
}

std::string DiskSurvey::await_bases(Traits::Disks& disks, Instant deadline) {
  std::string unread;
  for (auto& [_, disk] : disks) {
    if (disk.is_copied && !disk.keeps_bases) continue;
    for (ImageTraits& image : disk.images) {
      bases_.await(image, deadline);
      if (image.is_being_read) unread = image.name;
    }
  }
  return unread;
}

Result<DiskSurvey::Findings> DiskSurvey::take_in_time() {
  const Instant deadline = now() + kPatience;
  // One that has been waiting may tell of what was.
  auto without_disks = [this] {
    std::string unread = bases_.hurry();
    return Findings{.unread_base = unread.empty() ? being_compared_.load() : unread};
  };
  if (under_way_.valid() && under_way_.wait_until(deadline) != std::future_status::ready)
    return without_disks();
  auto look = [this]() -> Result<Traits::Disks> {
    Sampling sampling = Sampling::kAll;
    if (BigLock lock(qemu_); block_layer::awaits_vm()) {
      sampling = Sampling::kReadOnly;  // What the source may yet write stays out of our cache.
    } else if (block_layer::has_inactive()) {
      return {};  // A VM that has been saved can move even if this host has lost its storage.
    }
    return take(sampling, Purpose::kDescription);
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
  if (under_way_.wait_until(deadline) != std::future_status::ready) return without_disks();
  Findings found{PF_TRY(under_way_.get())};
  found.unread_base = await_bases(found.disks, deadline);
  return found;
}

}  // namespace pageferry::qemu
