#pragma once

#include <vector>

#include "base/layout.h"
#include "sim/vcpus.h"

namespace pageferry::sim {

class Vmm;

// A VM's memory, with kChunkBlocks blocks for each chunk.
using Memory = std::vector<Content>;

// The program in one VM, wherever it runs. It knows what each block should hold, checks every read
// against that, and sees to it that it never runs in two places.
class Guest {
 public:
  Guest(World& world, size_t number);

  size_t number() const { return number_; }
  const VmPlan& plan() const { return plan_; }
  const Layout& layout() const { return layout_; }
  const Memory& truth() const { return truth_; }
  const std::vector<bool>& allocated_at_first() const { return allocated_at_first_; }
  // What its VMM saves when it is paused.
  const std::vector<std::byte>& state() const { return state_; }
  const std::optional<Vcpus>& vcpus() const { return vcpus_; }  // Only in a scenario.
  Vmm* runner() const { return runner_; }
  // It has run on at the source since it was paused, so what was sent is out of date.
  bool has_stayed() const { return has_stayed_; }

  // A destination had no room for it before the pause, which is a reason to stay.
  void note_lack_of_room() { has_lacked_room_ = true; }
  bool has_lacked_room() const { return has_lacked_room_; }
  // An operator has ordered the switchover, which overrules a cap.
  void note_order() { was_ordered_ = true; }
  bool was_ordered() const { return was_ordered_; }

  // The host that its source calls. An operator may name the other of hosts 1 and 2.
  size_t destination() const { return is_rerouted_ ? 3 - plan_.host : plan_.host; }
  void note_rerouting() { is_rerouted_ = true; }
  bool is_rerouted() const { return is_rerouted_; }

  // From its disks, which no paused copy fits any more.
  void boot_afresh() { was_booted_ = true; }
  bool was_booted() const { return was_booted_; }

  bool is_stale_at(Role side) const {
    return has_moved_ || was_booted_ || (side == Role::kDestination && has_stayed_);
  }
  void run_on(Vmm& vmm);
  void stop_on(const Vmm& vmm);

  // Blocks are numbered as they lie in a Memory.
  uint64_t draw_block();
  uint64_t block_at(size_t region, uint64_t offset) const;
  uint64_t first_block_of(PageIndex page) const;
  Extent extent_of(uint64_t block) const;
  PageRange pages_of(Extent pages) const;
  PageIndex page_of(uint64_t block) const;
  // Reads or rewrites a block that the runner has. Returns true if its dirty log takes note.
  bool touch(uint64_t block, bool writes);
  // How many of a block's slices differ between two of its contents, and whether tags miss one.
  struct Difference {
    unsigned slices = kBlockSlices;
    bool misleads = false;
  };
  Difference draw_difference(uint64_t block, Content before, Content after);
  // A few bytes of a block with this content, which change only with the record that they lie in.
  uint16_t probe(uint64_t block, Content content) const;
  void read(const Vmm& vmm, uint64_t block) const;
  void check_page(const Vmm& vmm, PageIndex page) const;

 private:
  uint64_t record_bytes(uint64_t block) const;
  void punch_holes();
  void think();
  void operate(uint64_t block, uint64_t run);
  Content draw_content();

  World& world_;
  const size_t number_;
  const VmPlan& plan_;
  const Layout layout_;
  Memory truth_;
  std::vector<bool> allocated_at_first_;  // By chunk.
  std::vector<std::byte> state_;
  bool has_lacked_room_ = false;
  bool was_ordered_ = false;
  bool is_rerouted_ = false;
  std::optional<Vcpus> vcpus_;
  Vmm* runner_ = nullptr;
  uint64_t run_ = 0;  // Counts its stops, each of which cancels the operations that were due.
  bool was_booted_ = false;
  bool has_moved_ = false;
  bool has_stayed_ = false;
};

}  // namespace pageferry::sim
