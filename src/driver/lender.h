#pragma once

#include <memory>

#include "core/lending/lending.h"
#include "core/migration/destination.h"
#include "driver/placement_driver.h"
#include "driver/seam/environment.h"
#include "driver/shared_core.h"

namespace pageferry::driver {

// Does what core/lending/lending.h decides for an arriving VM: it reads the faults on the VM's
// small pages, copies blocks into them, and passes recalls to the VMM.
class Lender final : public PlacementDriver {
 public:
  // `vm` is set before start() is called.
  Lender(Environment& environment, SharedCore<Destination>& core,
         const std::shared_ptr<ArrivingVm>& vm)
      : environment_(environment),
        runtime_(environment.runtime()),
        core_(core),
        layout_(environment.ledger().layout()),
        vm_(vm) {}

  // Asks the VMM to be lent pages, and works with it until ArrivingVm::stop_waiting().
  void start(Threads& threads, const Vmm::Done& done) override {
    threads.spawn([this, done] { run(done); });
  }
  void handle_frame() override { lend(); }
  // Acknowledging a loan costs as much as making it.
  int frames_per_ack(Channel channel) const override { return channel == Channel::kUrgent ? 4 : 1; }
  // Pages that were taken back no longer trap.
  bool keeps_trapping() const override { return false; }

 private:
  void run(const Vmm::Done& done);
  void lend();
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
  // It is set before any fault is read, and so before any loan.
  std::unique_ptr<LendingChannel> channel_;
  const std::unique_ptr<Event> recall_event_ = runtime_.make_event();
};

}  // namespace pageferry::driver
