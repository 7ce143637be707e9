#pragma once

#include <optional>

#include "vmm/libvirt/domain.h"

namespace pageferry::libvirt {

// Keeps the record of each move from here that no agent carries, and so none would know of: those
// that are refused, and those that QEMU's own migration takes. Whatever does not belong to such a
// move changes nothing.
class Logbook {
 public:
  explicit Logbook(Domain& domain) : domain_(domain) {}

  // libvirt has said `migrate`. One of the next three follows.
  void begin(std::string destination);
  void leave_to_agent() { attempt_.reset(); }
  void leave_to_qemu(std::string_view why);
  // The domain stays. After leave_to_qemu(), QEMU has refused to begin.
  void give_up(std::string_view why, bool was_cancelled = false);

  // One of QEMU's own events, and the status that it has if it is of a migration.
  void handle_event(const std::string& name, const std::string& status);
  // QEMU says why its migration has failed only when libvirt asks.
  void handle_error(std::string_view why);
  void handle_end_of_job();
  void handle_exit();

 private:
  using Stage = vmm::Attempt::Stage;
  struct Ending {
    Stage stage;
    std::string error;
  };

  bool is_with_qemu() const { return attempt_ && attempt_->is_qemus && !attempt_->has_ended(); }
  bool is_in(Stage stage) const { return is_with_qemu() && attempt_->stage == stage; }
  void report_held_ending();
  void advance(Stage stage, std::string_view error = {});

  Domain& domain_;
  std::optional<vmm::Attempt> attempt_;
  bool is_shut_down_ = false;
  // A QEMU that exits breaks its own migration, and may call that failed or cancelled. So an ending
  // of precopy that follows a shutdown is reported only once QEMU is seen to stay.
  std::optional<Ending> held_ending_;
};

}  // namespace pageferry::libvirt
