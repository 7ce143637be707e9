#include "vmm/qemu/inspect/ram.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/vm_spec.h"
#include "os/descriptor.h"
#include "vmm/qemu/hooks/mappings.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;

uint64_t from_hex(const std::string& text) { return std::strtoull(text.c_str(), nullptr, 16); }

// Zero if no RAM is there.
Result<uintptr_t> host_address(Monitor& monitor, uint64_t guest_address) {
  constexpr std::string_view kBefore = ") is ";
  std::string answer = PF_TRY(monitor.human(fmt::format("gpa2hva {:#x}", guest_address)));
  size_t at = answer.rfind(kBefore);
  return at == std::string::npos ? 0 : from_hex(answer.substr(at + kBefore.size()));
}

// Of a backend, in this process and as the guest's addresses count it.
struct Start {
  uintptr_t host;
  uint64_t guest;
};

// Where the guest sees a part of a region.
struct Part {
  std::string region;
  uint64_t guest;
  uint64_t offset;
};

// `info mtree -f` tells the same, but keeps every region that it has shown from ever being freed.
Result<std::vector<Part>> guests_view(const Exports& qemu) {
  struct Int128 {
    uint64_t low, high;
  };
  using Visit = bool(Int128 start, Int128 length, const MemoryRegion*, uint64_t offset, void*);
  Linker link;
  void* guests_space = link("address_space_memory");
  void* (*get_view)(void* space) = link("address_space_get_flatview");
  void (*for_each_range)(void* view, Visit*, void* context) = link("flatview_for_each_range");
  void (*drop_view)(void* view) = link("flatview_unref");
  const char* (*name_of)(const MemoryRegion*) = link("memory_region_name");
  PF_TRY(link.check());

  std::vector<Part> parts;
  bool is_whole = true;
  // No exception may pass through QEMU.
  auto note = [&](const MemoryRegion* region, uint64_t guest, uint64_t offset) {
    is_whole &= catching([&] {
                  parts.push_back({name_of(region), guest, offset});
                  return Result<>();
                }).has_value();
  };
  BigLock lock(qemu);
  void* view = get_view(guests_space);
  for_each_range(
      view,
      [](Int128 start, Int128, const MemoryRegion* region, uint64_t offset, void* context) {
        (*static_cast<decltype(note)*>(context))(region, start.low, offset);
        return false;
      },
      &note);
  drop_view(view);
  if (!is_whole) return fail("QEMU is out of memory");
  return parts;
}

// QEMU tells no backend's address, but it tells where the guest sees a part of it.
Result<Start> start_of(Monitor& monitor, std::span<const Part> parts, const Backend& backend) {
  for (const Part& part : parts) {
    if (part.region != backend.id && part.region != "/objects/" + backend.id) continue;
    uintptr_t address = PF_TRY(host_address(monitor, part.guest));
    if (address != 0) return Start{address - part.offset, part.guest - part.offset};
  }
  return fail(kRefused, "the memory backend {} is not part of the guest's RAM. Remove it",
              backend.id);
}

// QEMU keeps a backend's file open. This locks it, unless `pageferry run` has opened and locked it.
Result<pageferry_region> region_at(uintptr_t address, const Backend& backend) {
  for (const MapsEntry& mapping : shared_mappings_of("/proc/self")) {
    if (mapping.start != address) continue;
    bool is_open = false;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      int fd = std::stoi(entry.path().filename());
      struct stat file{};
      if (::fstat(fd, &file) != 0 || FileId{file.st_dev, file.st_ino} != mapping.file) continue;
      is_open = true;
      if (::flock(fd, LOCK_EX | LOCK_NB) == 0) {
        return pageferry_region{reinterpret_cast<void*>(address), backend.bytes, fd,
                                mapping.offset};
      }
    }
    if (is_open) {
      return fail(kRefused,
                  "the file of the memory backend {} is in use by another VM. Give mem-path a "
                  "directory, so that each QEMU makes a file of its own",
                  backend.id);
    }
  }
  return fail(kRefused,
              "the memory backend {} has no file that the agent could map. Use "
              "memory-backend-memfd, or memory-backend-file on hugetlbfs or tmpfs",
              backend.id);
}

}  // namespace

Result<Ram> Ram::find(const Exports& qemu, Monitor& monitor, std::span<const Backend> backends) {
  std::vector<Part> parts = PF_TRY(guests_view(qemu));
  Ram ram, held;
  auto release = [&](Ram* unused) { unused->release(qemu); };
  std::unique_ptr<Ram, decltype(release)> after_failure(&held, release);
  for (const Backend& backend : backends) {
    Start start = PF_TRY(start_of(monitor, parts, backend));
    ram.inventory_["the memory backend " + backend.id] =
        fmt::format("{} bytes at {:#x}", backend.bytes, start.guest);
    pageferry_region region = PF_TRY(region_at(start.host, backend));
    struct statfs file_system{};
    if (::fstatfs(region.fd, &file_system) != 0) return fail_errno("examining {}", backend.id);
    if (file_system.f_type != TMPFS_MAGIC && file_system.f_type != HUGETLBFS_MAGIC) {
      return fail(
          kRefused,
          "the file of the memory backend {} must be a memfd, or a file on tmpfs or hugetlbfs",
          backend.id);
    }
    ram.regions_.push_back(region);
    ram.page_bytes_.push_back(file_system.f_bsize);
    Json prealloc = {{"path", "/objects/" + backend.id}, {"property", "prealloc"}};
    if (file_system.f_type == TMPFS_MAGIC && PF_TRY(monitor.execute("qom-get", prealloc)) == true)
      ram.preallocated_.push_back(region);
    BigLock lock(qemu);
    uint64_t offset = 0;
    ram.blocks_.push_back({qemu.memory_region_from_host(region.address, &offset),
                           qemu.ram_block_from_host(region.address, false, &offset)});
    if (ram.blocks_.back().block == nullptr) return fail("{} has just been removed", backend.id);
    if (!qemu.ram_is_migratable(ram.blocks_.back().block)) {
      return fail(
          kRefused,
          "QEMU neither migrates the memory backend {} nor logs the writes to it. Remove it",
          backend.id);
    }
    qemu.memory_region_ref(ram.blocks_.back().region);
    held.blocks_.push_back(ram.blocks_.back());
  }
  std::vector<RegionShape> shapes(ram.regions_.size());
  for (size_t i = 0; i < shapes.size(); ++i)
    shapes[i] = {ram.regions_[i].length, ram.page_bytes_[i]};
  if (Result<> valid = validate_shapes(shapes); !valid)
    return fail(kRefused, "{}. Change the VM's memory", valid.error().message);
  held = {};
  return ram;
}

// Each step locks the file, and is undone if it fails. None changes what the guest has written.
Result<> Ram::allocate_again() const {
  static constexpr uint64_t kStep = 16 * kMiB;
  for (const pageferry_region& region : preallocated_) {
    Fd copy = PF_TRY(duplicate(region.fd));  // The backend may be unplugged meanwhile.
    auto fill = [file = std::move(copy), region] {
      for (uint64_t done = 0; done < region.length; done += kStep) {
        auto offset = static_cast<off_t>(region.offset + done);
        auto bytes = static_cast<off_t>(std::min(kStep, region.length - done));
        if (TEMP_FAILURE_RETRY(::fallocate(file.get(), FALLOC_FL_KEEP_SIZE, offset, bytes)) != 0)
          return say("this host has no room to preallocate all of the VM's memory");
      }
    };
    PF_TRY(start_thread("pf-prealloc", std::move(fill)));
  }
  return {};
}

void Ram::release(const Exports& qemu) {
  BigLock lock(qemu);
  for (Block block : blocks_) qemu.memory_region_unref(block.region);
  *this = {};
}

bool Ram::is_plugged_in(const Exports& qemu) const {
  BigLock lock(qemu);
  return std::ranges::all_of(blocks_, qemu.memory_region_is_mapped, &Block::region);
}

Result<std::optional<Spot>> Ram::page_at(Monitor& monitor, uint64_t guest_address) const {
  uintptr_t address = PF_TRY(host_address(monitor, guest_address));
  for (size_t i = 0; i < regions_.size(); ++i) {
    uint64_t offset = address - reinterpret_cast<uintptr_t>(regions_[i].address);
    if (offset < regions_[i].length) return Spot{i, offset - offset % page_bytes_[i]};
  }
  return std::nullopt;
}

const char* Ram::address_of(Spot spot) const {
  if (spot.region >= regions_.size() || spot.offset >= regions_[spot.region].length) return nullptr;
  return static_cast<const char*>(regions_[spot.region].address) + spot.offset;
}

}  // namespace pageferry::qemu
