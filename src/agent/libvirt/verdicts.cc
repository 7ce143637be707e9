#include "agent/libvirt/verdicts.h"

#include "base/limits.h"
#include "base/units.h"
#include "daemon/gauges.h"
#include "daemon/printable.h"

namespace pageferry {
namespace {

using Verdict = v1::Vm::Verdict;

// `why` has the form of an error, so what follows its first sentence is a remedy.
Verdict make(Verdict::Kind kind, const std::string& why, const std::string& usual_remedy = "") {
  std::string reason = printable(why);
  std::string remedy = usual_remedy;
  if (const size_t end = reason.find(". "); end != std::string::npos) {
    remedy = reason.substr(end + 2);
    reason.resize(end);
  }
  Verdict verdict;
  verdict.set_kind(kind);
  verdict.set_reason(printable(reason.substr(0, kMaxReasonBytes)));
  verdict.set_remedy(printable(remedy.substr(0, kMaxReasonBytes)));
  return verdict;
}

}  // namespace

Verdict verdict_from(const vmm::Facts& facts) {
  if (!facts.blocker.empty()) {
    return make(Verdict::KIND_CANNOT_MOVE, "QEMU cannot migrate it: " + facts.blocker,
                "Take that out of the VM");
  }
  const std::string& why = facts.verdict.why;
  switch (facts.verdict.way) {
    using enum vmm::Verdict::Way;
    case kPageferry:
      return make(Verdict::KIND_PAGEFERRY, why);
    case kPostcopyOnly:
      return make(Verdict::KIND_POSTCOPY_ONLY, why, "Change that, or let its moves use postcopy");
    case kQemu:
      return make(Verdict::KIND_QEMU, why, "See docs/compatibility.md");
    case kNone:
      return make(Verdict::KIND_CANNOT_MOVE, why);
    case kUnknown:
      break;
  }
  // The last release's adapter has no key for QEMU's own migration, and tells only this.
  if (!facts.refusal.empty()) return make(Verdict::KIND_CANNOT_MOVE, facts.refusal);
  return verdict_without_facts(/*has_adapter=*/true);
}

Verdict verdict_without_facts(bool has_adapter) {
  if (has_adapter) {
    return make(Verdict::KIND_UNSPECIFIED,
                "its QEMU does not say: it has just started, was started under an earlier release, "
                "or its user is not in local.vmm_users");
  }
  return make(Verdict::KIND_QEMU, "it was not started by pageferry-qemu",
              "Move it once to an adopted host. That move is encrypted only with --tls");
}

void apply(const Verdict& verdict, bool needs_agents, v1::Prediction& prediction) {
  *prediction.mutable_verdict() = verdict;
  if (verdict.kind() == Verdict::KIND_CANNOT_MOVE) prediction.set_fits(false);
  if (verdict.kind() != Verdict::KIND_QEMU) return;
  v1::Prediction qemus;
  qemus.set_vm(prediction.vm());
  qemus.set_peer(prediction.peer());
  *qemus.mutable_verdict() = verdict;
  qemus.set_fits(prediction.fits() || !needs_agents);
  if (needs_agents) {
    qemus.set_tls(prediction.tls());
    *qemus.mutable_obstacles() = prediction.obstacles();
    if (prediction.has_destination()) *qemus.mutable_destination() = prediction.destination();
  }
  qemus.set_memory_bytes(prediction.memory_bytes());
  qemus.set_zero_bytes(prediction.zero_bytes());
  qemus.set_transferred_bytes(prediction.memory_bytes() - prediction.zero_bytes());
  qemus.set_link_gbit(prediction.link_gbit());
  qemus.set_passes(1);
  qemus.set_precopy_s(
      to_seconds(Rate::gbit(qemus.link_gbit()).time_for(qemus.transferred_bytes())));
  qemus.set_total_s(qemus.precopy_s());
  prediction = std::move(qemus);
}

std::vector<prometheus::MetricFamily> metrics_of(std::span<const v1::Vm> vms) {
  Gauges gauges;
  auto verdicts = gauges.define("pageferry_vm_verdict", "1 for how the VM would move.");
  auto fenced = gauges.define("pageferry_vm_fenced", "Whether the VM has a fence.");
  for (const v1::Vm& vm : vms) {
    if (!vm.has_verdict()) continue;
    const Verdict::Kind kind = vm.verdict().kind();
    verdicts({{"vm", vm.name()},
              {"verdict",
               kind == Verdict::KIND_UNSPECIFIED ? "unknown" : word_of(Verdict::Kind_Name(kind))},
              {"reason", vm.verdict().reason()}},
             1);
    if (vm.has_fence()) fenced({{"vm", vm.name()}}, vm.fence().is_there());
  }
  return gauges.collect();
}

}  // namespace pageferry
