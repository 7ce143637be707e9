#pragma once

#include <set>

#include "base/units.h"
#include "vmm/libvirt/qmp.h"

namespace pageferry::libvirt {

// Tells the end of libvirt's own job from the same commands by `qemu-monitor-command`.
//
// libvirt asks for QEMU's parameters as a job begins, and its last command puts them back. So the
// answer gets a few bytes a second more of `max-bandwidth`, which libvirt sets anew for each move.
// That token is never shown again once the job has given `migrate`, and QEMU never sees it.
class JobToken {
 public:
  // Takes QEMU's answer to `query-migrate-parameters`.
  void add_to(Json& parameters, Instant now);
  void begin_job();
  // If not, nothing can be told from a command that lacks it.
  bool is_with_job() const { return !of_job_.rates.empty(); }
  // Both take the arguments of `migrate-set-parameters`. The second returns whether it changed
  // them.
  bool is_in(const Json& parameters) const;
  bool remove_from(Json& parameters) const;

 private:
  struct Token {
    uint64_t value = 0;
    std::set<uint64_t> rates;  // That have been shown with it.

    bool is_in(const Json& parameters) const;
  };

  Token of_job_, next_;
};

}  // namespace pageferry::libvirt
