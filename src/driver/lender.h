#pragma once

#include <memory>

#include "core/handover/destination.h"
#include "driver/seam/environment.h"
#include "driver/shared_core.h"

namespace pageferry::driver {

// Does what core/lending/lending.h decides for an arriving VM: it reads the faults on the VM's
// small pages, copies blocks into them, and passes recalls to the VMM.
class Lender {
 public:
  // `vm` is set before run() is called.
  Lender(Environment& environment, SharedCore<Destination>& core,
         const std::shared_ptr<ArrivingVm>& vm)
      : environment_(environment),
        runtime_(environment.runtime()),
        core_(core),
        layout_(environment.ledger().layout()),
        vm_(vm) {}

  // Asks the VMM to be lent pages, and works with it until ArrivingVm::stop_waiting(). `done` gets
  // its first answer. Call it once.
  void run(const Vmm::Done& done);

  // Makes the loans that are due. Any thread calls it after it has handed in faults or a frame.
  void lend();

 private:
  void serve_faults();
  void hand_in(std::span<const Fault> faults);
  void copy(const Loan& loan) const;
  void serve_recalls();
  std::optional<Recall> send_recalls(std::optional<Recall> unsent);
  Result<> read_answers();
  Instant now() const { return runtime_.now(); }

  Environment& environment_;
  Runtime& runtime_;
  SharedCore<Destination>& core_;
  const Layout& layout_;
  const std::shared_ptr<ArrivingVm>& vm_;
  std::unique_ptr<LendingChannel>
      channel_;  // Set before any fault is read, and so before any loan.
  const std::unique_ptr<Event> recall_event_ = runtime_.make_event();
};

}  // namespace pageferry::driver
