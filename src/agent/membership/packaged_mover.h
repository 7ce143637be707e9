#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "agent/config/config.h"
#include "agent/libvirt/domains.h"

namespace pageferry {

// Foresees that /etc/pageferry/move-domain will refuse Nova's instances. It is for one thread.
//
// The script runs as root and has no dry run, and sites edit it. So this only reads whether the
// refusal is still in it, and its answer is for a drain's dry run and never stops a move.
class PackagedMover {
 public:
  explicit PackagedMover(Config::Libvirt config) : config_(std::move(config)) {}

  // The process ids of those of `vms` that it would refuse. `domains` has listed them. A domain of
  // which libvirtd has yet to answer is left out. It waits only a moment for each that has changed.
  std::vector<uint32_t> refused_among(std::span<const v1::Vm> vms, const Domains& domains);

 private:
  bool refuses_novas_instances() const;

  const Config::Libvirt config_;
  // By QEMU and the time of libvirtd's file for the domain, which changes with its metadata.
  std::map<std::pair<pid_t, std::filesystem::file_time_type>, bool> is_novas_;
  Instant asks_again_at_;
};

}  // namespace pageferry
