#pragma once

#include "vmm/qemu/hooks/exports.h"

namespace pageferry::qemu {

// Slows all vCPUs alike, by the means of QEMU's auto-converge. journal/decisions/postcopy-cap.md
// says why QEMU's limit for each vCPU is not used. limit_cpu() and lift() are as pageferry_throttle
// has them.
class Throttle {
 public:
  explicit Throttle(const Exports& qemu) : qemu_(qemu) {}

  bool is_available() const { return link_.check().has_value(); }

  void limit_cpu(unsigned percent) {
    BigLock lock(qemu_);
    set_sleep_(static_cast<int>(100 - percent));
  }

  void lift() {
    BigLock lock(qemu_);
    stop_sleeping_();
  }

 private:
  Linker link_;
  void (*set_sleep_)(int percent) = link_("cpu_throttle_set");
  void (*stop_sleeping_)() = link_("cpu_throttle_stop");

  const Exports& qemu_;
};

}  // namespace pageferry::qemu
