#include "vmm/qemu/disks.h"

#include <cstring>
#include <filesystem>

#include "vmm/qemu/block_layer.h"
#include "vmm/qemu/commands.h"
#include "vmm/qemu/description.h"
#include "vmm/qemu/hazards.h"

namespace pageferry::qemu {
namespace {

using Error::Kind::kRefused;
using Format = std::array<char, 8>;

constexpr Format kInventory = {'P', 'F', 'I', 'N', 'V', 'E', 'N', 'T'};
constexpr const char* kTraits = "traits";

// A state ends with three inventories, each as JSON and followed by this: one of traits, one of
// sizes, and one of all else that the destination must match.
struct Trailer {
  uint64_t inventory_bytes = 0;
  Format format = kInventory;
};

std::string with_trailer(const Inventory& inventory) {
  std::string text = Json(inventory).dump();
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

std::vector<block_layer::Node> list_nodes(const Exports& qemu) {
  BigLock lock(qemu);
  return block_layer::nodes();
}

}  // namespace

Result<> Disks::open() {
  PF_TRY(block_layer::check_exports());
  if (!managed_) started_with_ = PF_TRY(take_inventory(qemu_, monitor_));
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

Result<Traits> Disks::describe(const Traits& lasting) { return with_roms(qemu_, lasting); }

Result<> Disks::prepare_to_leave() {
  for (const block_layer::Node& node : list_nodes(qemu_)) {
    if (node.driver.empty())
      return fail(kRefused, "QEMU has given up the disk {} after an error", node.file);
  }
  return {};
}

Result<> Disks::note_present() {
  if (!managed_) present_ = PF_TRY(take_inventory(qemu_, monitor_));
  opened_files_ = identify_files(present_);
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
  // The agents compare these first, but not if one is older, or has outlived this QEMU.
  std::string bytes = with_trailer({{kTraits, Traits{.cpu = lasting.cpu}.text()}});
  // A commit makes a base as large as its overlay.
  bool tells_sizes = !managed_ && monitor_.has_seen_a_job_or_an_unplug();
  bytes += with_trailer(tells_sizes ? sizes_in(present_) : Inventory());
  return {bytes + with_trailer(needs), has_changed};
}

Result<std::span<const char>> Disks::check_arrival(std::span<const char> state,
                                                   const Traits& lasting) {
  if (Inventory replaced = changes(opened_files_, identify_files(present_)); !replaced.empty()) {
    return fail("{} was removed or replaced after this QEMU had opened it. Move the VM again",
                replaced.begin()->first);
  }
  Inventory needs = take_last_inventory(state);
  Inventory own = present_;
  own.insert(ram_.inventory().begin(), ram_.inventory().end());
  PF_TRY(check_same(needs, own));
  PF_TRY(check_same(take_last_inventory(state), own));
  PF_TRY(check_can_run(Traits::parse(take_last_inventory(state)[kTraits]), lasting));
  for (const auto& [thing, _] : needs) {
    if (!ram_.inventory().contains(thing)) changed_earlier_.insert(thing);
  }
  BigLock lock(qemu_);
  PF_TRY(block_layer::check_readable());
  return state;
}

}  // namespace pageferry::qemu
