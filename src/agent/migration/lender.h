#pragma once

#include <vector>

#include "agent/host/host.h"
#include "agent/migration/shared_core.h"
#include "core/handover/destination.h"

namespace pageferry {

// Does what core/lending/lending.h decides for an arriving VM: it reads the faults on the VM's
// small pages, copies blocks into them, and passes recalls to the VMM.
class Lender {
 public:
  Lender(const Host& host, SharedCore<Destination>& core, const Layout& layout, const Vm& vm)
      : host_(host), core_(core), layout_(layout), vm_(vm) {}

  // Asks the VMM to be lent pages, and works with it until `stop` rings. `done` gets its first
  // answer. Call it once.
  void run(const VmmSession::Done& done, const EventFd& stop);

  // Makes the loans that are due. Any thread calls it after it has handed in faults or a frame.
  void lend();

 private:
  Result<Fd> open_channel(const VmmSession::Done& done, const EventFd& stop);
  Result<> await_queues(const Fd& channel, const EventFd& stop);
  void serve_faults(const EventFd& stop);
  void hand_in(std::span<const Fault> faults);
  void copy(const Loan& loan) const;
  void serve_recalls(const Fd& channel, const EventFd& stop);
  std::optional<Recall> send_recalls(const Fd& channel, std::optional<Recall> unsent);
  bool read_answers(const Fd& channel);

  const Host& host_;
  SharedCore<Destination>& core_;
  const Layout& layout_;
  const Vm& vm_;
  std::vector<FaultQueue> queues_;  // Set before any fault is read, and so before any loan.
  EventFd recall_bell_;
};

}  // namespace pageferry
