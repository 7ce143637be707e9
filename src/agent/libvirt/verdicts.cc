#include "agent/libvirt/verdicts.h"

#include "daemon/gauges.h"
#include "daemon/printable.h"

namespace pageferry {
namespace {

using Verdict = v1::Vm::Verdict;

// `why` has the form of an error, so what follows its first sentence is a remedy too.
Verdict make(Verdict::Kind kind, std::string_view why, std::string_view last_resort = {}) {
  std::string reason = printable(std::string(why)).substr(0, vmm::Facts::kMostTextBytes);
  std::string remedy(last_resort);
  if (size_t end = reason.find(". "); end != std::string::npos) {
    remedy = reason.substr(end + 2) + (remedy.empty() ? "" : ". Otherwise, " + remedy);
    reason.resize(end);
  }
  Verdict verdict;
  verdict.set_kind(kind);
  verdict.set_reason(reason);
  verdict.set_remedy(remedy);
  return verdict;
}

}  // namespace

Verdict verdict_from(const vmm::Facts& facts, bool may_go_in_the_clear) {
  if (!facts.blocker.empty()) {
    return make(Verdict::KIND_CANNOT_MOVE, "QEMU cannot migrate it: " + facts.blocker,
                "take that out of the VM");
  }
  const std::string& why = facts.verdict.why;
  switch (facts.verdict.way) {
    using enum vmm::Verdict::Way;
    case kPageferry:
      return make(Verdict::KIND_PAGEFERRY, why);
    case kPostcopyOnly:
      return make(Verdict::KIND_POSTCOPY_ONLY, why, "let its moves use postcopy");
    case kQemu:
      return make(Verdict::KIND_QEMU, why);
    case kQemuIfAllowed:
      if (may_go_in_the_clear) return make(Verdict::KIND_QEMU, why);
      return make(Verdict::KIND_CANNOT_MOVE, why,
                  fmt::format("allow QEMU's own migration, with --tls or by creating {}",
                              vmm::kPermissionFile));
    case kNone:
      return make(Verdict::KIND_CANNOT_MOVE, why);
    case kUnknown:
      break;
  }
  return make(Verdict::KIND_UNSPECIFIED, "its QEMU has yet to say");
}

Verdict verdict_without_facts(bool has_adapter) {
  if (has_adapter) {
    return make(Verdict::KIND_UNSPECIFIED,
                "its QEMU does not say: it has just started, was started under an earlier release, "
                "or its user is not in local.vmm_users");
  }
  return make(Verdict::KIND_QEMU, "it was not started by pageferry-qemu",
              "move it once to a host that has had `pageferry adopt`");
}

v1::Prediction predict_without_us(const v1::Vm& vm, const std::string& peer, Rate link) {
  uint64_t bytes = 0;
  for (const v1::Region& region : vm.regions()) bytes += region.bytes();
  v1::Prediction prediction;
  prediction.set_vm(vm.name());
  prediction.set_peer(printable(peer));
  prediction.set_memory_bytes(bytes);
  *prediction.mutable_verdict() = vm.verdict();
  if (vm.verdict().kind() != Verdict::KIND_QEMU) {
    prediction.add_obstacles(vm.verdict().reason());
    return prediction;
  }
  prediction.set_fits(true);
  prediction.set_zero_bytes(std::min(bytes, vm.unallocated_bytes()));
  prediction.set_transferred_bytes(bytes - prediction.zero_bytes());
  prediction.set_link_gbit(link.as_gbit());
  prediction.set_passes(1);
  prediction.set_precopy_s(to_seconds(link.time_for(prediction.transferred_bytes())));
  prediction.set_total_s(prediction.precopy_s());
  return prediction;
}

std::vector<prometheus::MetricFamily> metrics_of_verdicts(std::span<const v1::Vm> vms) {
  Gauges gauges;
  auto verdicts = gauges.define("pageferry_vm_verdict", "1 for how the VM would move.");
  for (const v1::Vm& vm : vms) {
    if (!vm.has_verdict()) continue;
    Verdict::Kind kind = vm.verdict().kind();
    verdicts({{"vm", vm.name()},
              {"verdict",
               kind == Verdict::KIND_UNSPECIFIED ? "unknown" : word_of(Verdict::Kind_Name(kind))},
              {"reason", vm.verdict().reason()}},
             1);
  }
  return gauges.collect();
}

}  // namespace pageferry
