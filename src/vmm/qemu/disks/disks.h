#pragma once

#include <set>
#include <span>

#include "base/traits.h"
#include "vmm/qemu/disks/disk_survey.h"
#include "vmm/qemu/inspect/inventory.h"
#include "vmm/qemu/inspect/ram.h"

namespace pageferry::qemu {

// Whether a VM's disks can leave this QEMU, and whether a destination has the disks and devices
// that the VM has. Its methods take QEMU's big lock.
class Disks {
 public:
  Disks(const Exports& qemu, Monitor& monitor, const Ram& ram, bool managed,
        DiskSurvey::ListOthers list_others)
      : qemu_(qemu),
        monitor_(monitor),
        ram_(ram),
        managed_(managed),
        survey_(qemu, /*changes_cds=*/managed, std::move(list_others)) {}

  // Notes what the VM has started with.
  Result<> open();
  // Refuses a driver or a cache with which no move is safe.
  Result<> check_drivers() const;
  // Adds what may have changed since the start. This may be called at any time, by one thread.
  Result<Traits> describe(const Traits& lasting);

  // Refuses disks that QEMU cannot let go of now. Call it while the guest still runs.
  Result<> prepare_to_leave();
  // For a destination, once a manager has exported the disks that it copies here. It may take those
  // exports away before the load.
  Result<> note_mirror_targets();
  // Notes what a source has once it has been saved, or a destination as it begins to wait.
  Result<> note_present();

  void handle_ending();

  struct Demands {
    std::string bytes;         // For the end of the state.
    bool has_changed = false;  // Whether the command line no longer describes the VM.
  };

  Demands demands(const Traits& lasting);
  // Fails unless this destination meets those, and can read its disks. Returns the state without
  // them.
  Result<std::span<const char>> check_arrival(std::span<const char> state, const Traits& lasting);
  // Call it once that state has been loaded. It tells the guest of each CD that has other data
  // here.
  void handle_loaded();

 private:
  // The addresses of the disks here that hold what the source's mirrors copied for that state.
  Result<std::set<std::string>> find_copies(const Traits::Disks& sources,
                                            std::span<const char> state) const;
  // This destination's disks, with all that it takes to compare them with those.
  Result<Traits::Disks> survey_for(const Traits::Disks& sources, std::span<const char> state);

  const Exports& qemu_;
  Monitor& monitor_;
  const Ram& ram_;
  const bool managed_;
  // Without a manager, all that a destination knows of the VM is the command line that it started
  // with. So it has to match what has changed since, here or on an earlier host.
  Inventory started_with_;
  Inventory present_;
  std::set<std::string> changed_earlier_;
  DiskSurvey survey_;
  Traits::Disks leaving_;
  bool has_fragile_image_ = false;  // At any move so far.
  // By their addresses.
  std::set<std::string> mirror_targets_;
  std::set<std::string> changed_cds_;
};

}  // namespace pageferry::qemu
