#include "vmm/qemu/disks/disks.h"

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <ranges>

#include "os/wait.h"
#include "vmm/fence/digest.h"
#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/disks/copy_receipt.h"
#include "vmm/qemu/disks/guest_drives.h"
#include "vmm/qemu/disks/known_sectors.h"
#include "vmm/qemu/disks/late_samples.h"
#include "vmm/qemu/disks/mirrors.h"
#include "vmm/qemu/disks/write_hook.h"
#include "vmm/qemu/hooks/commands.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/inspect/description.h"
#include "vmm/qemu/launch/hazards.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;
using Format = std::array<char, 8>;

constexpr Format kInventory = {'P', 'F', 'I', 'N', 'V', 'E', 'N', 'T'};
constexpr Duration kPatienceForBases = 1s;  // It counts against the agent's pause_timeout.
constexpr const char* kTraits = "traits";
// b1b81e6d's adapter adds this to a state's inventory. The traits say the same.
constexpr const char* kReplaced = "the image that was replaced while the VM had it open";

// A state ends with three inventories, each as JSON and followed by this: one of traits, one of
// sizes, and one of all else that the destination must match.
struct Trailer {
  uint64_t inventory_bytes = 0;
  Format format = kInventory;
};

std::string with_trailer(const Inventory& inventory) {
  std::string text = Json(inventory).dump(-1, ' ', false, Json::error_handler_t::replace);
  Trailer trailer{.inventory_bytes = text.size()};
  return text.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
}

Inventory take_last_inventory(std::span<const char>& state) {
  Trailer trailer;
  if (state.size() < sizeof trailer) return {};
  size_t end = state.size() - sizeof trailer;
  std::memcpy(&trailer, &state[end], sizeof trailer);
  if (trailer.format != kInventory || trailer.inventory_bytes > end) return {};

  std::span text = state.subspan(end - trailer.inventory_bytes, trailer.inventory_bytes);
  state = state.first(end - text.size());
  return Json::parse(text.begin(), text.end()).get<Inventory>();
}

bool has_copy_to_sample(const Traits::Disks& sources, const Traits::Disks& own) {
  return std::ranges::any_of(own, [&](const auto& each) {
    if (!sources.contains(each.first) || !needs_comparing(sources.at(each.first), each.second, 0))
      return false;
    const ImageTraits &there = sources.at(each.first).images[0], &here = each.second.images[0];
    return !has_same_inode(here, there) && there.inode != 0 && there.digest != 0 &&
           here.digest == 0;
  });
}

std::vector<block_layer::Node> list_nodes(const Exports& qemu) {
  BigLock lock(qemu);
  return block_layer::nodes();
}

Result<Inventory> take_present_inventory(const Exports& qemu, Monitor& monitor) {
  std::vector<GuestDrive> drives;
  {
    BigLock lock(qemu);
    drives = PF_TRY(block_layer::guest_drives(qemu));
  }
  return take_inventory(qemu, monitor, drives);
}

Result<std::vector<block_layer::Drive>> list_drives(const Exports& qemu) {
  BigLock lock(qemu);
  return block_layer::drives(qemu);
}

}  // namespace

Result<> Disks::open() {
  PF_TRY(block_layer::check_exports());
  {
    BigLock lock(qemu_);
    if (Result<> watching = block_layer::watch_writes(); !watching)
      say({"disks will not be compared by their last writes, since ", watching.error().message});
    if (managed_) PF_TRY(block_layer::watch_mirrors());
  }
  survey_.read_ahead();
  if (!managed_) started_with_ = PF_TRY(take_present_inventory(qemu_, monitor_));
  return {};
}

// A manager decides by itself whether a cache is safe, and its user can overrule that.
Result<> Disks::check_drivers() const {
  for (const block_layer::Node& node : list_nodes(qemu_)) {
    PF_TRY(check_block_driver(node.driver));
    if (managed_ || !node.skips_flushes) continue;
    // QEMU names a temporary overlay so, and never flushes one.
    if (std::filesystem::path(node.file).stem() == "vl") {
      return fail(kRefused,
                  "a disk has snapshot=on, and its temporary overlay would stay behind. Give it an "
                  "overlay on shared storage");
    }
    return fail(kRefused,
                "the disk {} has cache=unsafe or no-flush, so its last writes would stay in this "
                "host's cache. Use cache=none or cache=writeback",
                node.file);
  }
  return {};
}

Result<Traits> Disks::describe(const Traits& lasting) {
  Traits traits = PF_TRY(with_roms(qemu_, lasting));
  // What is not found in time is compared in the pause, as all is once more.
  Result<DiskSurvey::Findings> found = survey_.take_in_time();
  if (!found) {
    traits.obstacle = found.error().message;
    return traits;
  }
  traits.disks = std::move(found->disks);
  if (!found->unread_base.empty())
    traits.pending = fmt::format("finish reading the base {}", found->unread_base);
  return traits;
}

Result<> Disks::prepare_to_leave() {
  leaving_ = PF_TRY(survey_.take(DiskSurvey::Sampling::kReadOnly));
  std::string unread = survey_.await_bases(leaving_, now() + kPatienceForBases);
  if (!unread.empty())  // No destination could load such a state.
    return fail(kRefused, "QEMU is still reading the base {}. Try again soon", unread);
  BigLock lock(qemu_);
  has_fragile_image_ |= block_layer::has_fragile_image(qemu_).value_or(true);
  for (const std::string& name : block_layer::transient_bitmaps())
    say({"the dirty bitmap ", name, " is not persistent, and does not move with the VM"});
  return {};
}

Result<> Disks::note_mirror_targets() {
  for (const block_layer::Drive& drive : PF_TRY(list_drives(qemu_))) {
    if (drive.traits.is_copied) mirror_targets_.insert(drive.address);
  }
  return {};
}

Result<> Disks::note_present() {
  if (!managed_) present_ = PF_TRY(take_present_inventory(qemu_, monitor_));
  if (leaving_.empty()) return {};
  Traits::Disks at_rest = PF_TRY(survey_.take(DiskSurvey::Sampling::kNone));
  for (auto& [address, disk] : at_rest) {
    disk.is_at_rest = true;
    // A manager has ended its mirrors by now.
    disk.is_copied = leaving_[address].is_copied;
    disk.keeps_bases = leaving_[address].keeps_bases;
  }
  PF_TRY(note_sectors_at_source(qemu_, has_fragile_image_, at_rest));
  PF_TRY(sample_at_source(qemu_, at_rest));
  leaving_ = std::move(at_rest);
  return {};
}

Disks::Demands Disks::demands(const Traits& lasting) {
  Inventory needs =
      qemu::demands(started_with_, present_,
                    {.addresses = monitor_.has_seen_an_unplug(),
                     .sizes = has_seen_a_resize(),
                     .rest = monitor_.has_seen_a_job_or_an_unplug() || has_seen_a_swap()});
  for (const std::string& thing : changed_earlier_) needs[thing] = present_[thing];
  bool has_changed = !needs.empty();
  needs.insert(ram_.inventory().begin(), ram_.inventory().end());
  // The agents compare these first, but not if one has outlived this QEMU.
  Traits traits{.cpu = lasting.cpu, .cpu_settings = lasting.cpu_settings, .disks = leaving_};
  std::string bytes = with_trailer({{kTraits, traits.text(SIZE_MAX)}});
  // A commit makes a base as large as its overlay.
  bool tells_sizes = !managed_ && monitor_.has_seen_a_job_or_an_unplug();
  bytes += with_trailer(tells_sizes ? sizes_in(present_) : Inventory());
  return {bytes + with_trailer(needs), has_changed};
}

// A receipt says only what the image holds, so it is left even if the VM is then refused.
Result<std::set<std::string>> Disks::find_copies(const Traits::Disks& sources,
                                                 std::span<const char> state) const {
  std::set<std::string> copies;
  if (std::ranges::none_of(sources | std::views::values, &DiskTraits::is_copied)) return copies;
  const uint64_t digest = fence::digest_of(std::as_bytes(state));
  for (const block_layer::Drive& drive : PF_TRY(list_drives(qemu_))) {
    if (!sources.contains(drive.address) || !sources.at(drive.address).is_copied) continue;
    const bool has_taken_mirror = mirror_targets_.contains(drive.address);
    const Fd& top = drive.images[0].file;
    if (has_taken_mirror) leave_receipt(top, digest);
    if (has_taken_mirror || has_receipt(top, digest)) copies.insert(drive.address);
  }
  return copies;
}

Result<Traits::Disks> Disks::survey_for(const Traits::Disks& sources, std::span<const char> state) {
  const std::set<std::string> copies = PF_TRY(find_copies(sources, state));
  auto take = [&](DiskSurvey::Sampling sampling) -> Result<Traits::Disks> {
    Traits::Disks disks = PF_TRY(survey_.take(sampling));
    for (auto& [address, disk] : disks)
      disk.keeps_bases = disk.is_copied = copies.contains(address);
    return disks;
  };
  Traits::Disks disks = PF_TRY(take(DiskSurvey::Sampling::kReadOnly));
  if (has_copy_to_sample(sources, disks)) disks = PF_TRY(take(DiskSurvey::Sampling::kAll));
  PF_TRY(sample_at_destination(qemu_, sources, disks));
  PF_TRY(read_sectors_at_destination(qemu_, sources, disks));
  return disks;
}

Result<std::span<const char>> Disks::check_arrival(std::span<const char> state,
                                                   const Traits& lasting) {
  const std::span whole_state = state;
  Inventory needs = take_last_inventory(state);
  needs.erase(kReplaced);
  Inventory own = present_;
  own.insert(ram_.inventory().begin(), ram_.inventory().end());
  PF_TRY(check_same(needs, own));
  PF_TRY(check_same(take_last_inventory(state), own));
  Traits sources = Traits::parse(take_last_inventory(state)[kTraits]), traits = lasting;
  traits.disks = PF_TRY(survey_for(sources.disks, whole_state));
  // One that has been written since the move began may still have the same data.
  if (!check_can_run(sources, traits)) survey_.await_bases(traits.disks, now() + kPatienceForBases);
  PF_TRY(check_can_run(sources, traits));
  PF_TRY(inherit_sectors(qemu_, sources.disks));
  block_layer::set_memory_is_arriving(true);
  changed_cds_.clear();
  for (const auto& [address, disk] : traits.disks) {
    if (sources.disks.contains(address) && needs_change_of_cd(sources.disks[address], disk))
      changed_cds_.insert(address);
  }
  for (const auto& [thing, _] : needs) {
    if (!ram_.inventory().contains(thing)) changed_earlier_.insert(thing);
  }
  return state;
}

void Disks::handle_ending() {
  survey_.handle_ending();
  block_layer::set_memory_is_arriving(false);
}

void Disks::handle_loaded() {
  if (changed_cds_.empty()) return;
  BigLock lock(qemu_);
  for (const std::string& address : changed_cds_) {
    say({"the CD at ", address, " has other data on this host, so the guest sees it changed"});
    block_layer::signal_change_of_cd(qemu_, address);
  }
}

}  // namespace pageferry::qemu
