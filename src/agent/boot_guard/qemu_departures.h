#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <thread>

#include "agent/host/host.h"
#include "agent/libvirt/domains.h"
#include "vmm/facts/facts.h"

namespace pageferry {

// Keeps the records of departures true for the domains that QEMU's own migration takes away or
// brings back, whether or not they are attached, and also from the notes of libvirt's hook. Any
// thread may use it, and none waits.
class QemuDepartures {
 public:
  explicit QemuDepartures(Host& host) : host_(host) {}

  // Call it with all that a QEMU tells.
  void handle_facts(const vmm::Facts& facts);

 private:
  void follow(const std::string& vm);
  void update(const vmm::Facts& facts, const Domains::Live& domain);
  void keep_recording_unheard(const std::stop_token& stop);

  Host& host_;
  Domains domains_{host_.config.libvirt.run_dir};
  // The VMs that have a thread, and the facts that this has yet to act on.
  Synchronized<std::map<std::string, std::optional<vmm::Facts>>> news_;
  ThreadGroup threads_;
  std::jthread recording_{std::bind_front(&QemuDepartures::keep_recording_unheard, this)};
};

}  // namespace pageferry
