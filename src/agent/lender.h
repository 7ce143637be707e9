#pragma once

#include "agent/host.h"
#include "agent/shared_core.h"
#include "core/destination.h"

namespace pageferry {

// Does what core/lending.h decides for an arriving VM: it copies blocks into the VM's small pages,
// and passes recalls to its VMM.
class Lender {
 public:
  Lender(SharedCore<Destination>& core, const Layout& layout, const Vm& vm)
      : core_(core), layout_(layout), vm_(vm) {}

  // Makes the loans that are due. Any thread calls it after it has handed in faults or a frame.
  void lend();

  // Exchanges recalls and their answers over `channel`, until `stop` rings or the VMM hangs up.
  void serve_recalls(const Fd& channel, const Doorbell& stop);

 private:
  void copy(const Loan& loan) const;
  std::optional<Recall> send_recalls(const Fd& channel, std::optional<Recall> unsent);
  bool read_answers(const Fd& channel);

  SharedCore<Destination>& core_;
  const Layout& layout_;
  const Vm& vm_;
  Doorbell recall_bell_;
};

}  // namespace pageferry
