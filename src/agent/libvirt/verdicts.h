#pragma once

#include <prometheus/metric_family.h>

#include <span>
#include <vector>

#include "base/units.h"
#include "pageferry/v1/agent.pb.h"
#include "vmm/facts/facts.h"

// Shows operators how each VM would move. Its QEMU decides that: see docs/support.md.
namespace pageferry {

// `may_go_in_the_clear` is whether this host has vmm::kPermissionFile.
v1::Vm::Verdict verdict_from(const vmm::Facts& facts, bool may_go_in_the_clear);
// For a domain whose QEMU tells no facts.
v1::Vm::Verdict verdict_without_facts(bool has_adapter);

// Of a VM that pageferry would not carry, and that has its verdict.
v1::Prediction predict_without_us(const v1::Vm& vm, const std::string& peer, Rate link);

std::vector<prometheus::MetricFamily> metrics_of_verdicts(std::span<const v1::Vm> vms);

}  // namespace pageferry
