#pragma once

#include <prometheus/metric_family.h>

#include <span>

#include "pageferry/v1/agent.pb.h"
#include "vmm/facts/facts.h"

// How each VM would move, as operators are told it.
namespace pageferry {

v1::Vm::Verdict verdict_from(const vmm::Facts& facts);
// For a domain whose QEMU tells nothing.
v1::Vm::Verdict verdict_without_facts(bool has_adapter);

// Changes what was predicted of a move on pageferry into what the verdict makes of it.
// `needs_agents` is false for a domain with another emulator, which no agent can refuse.
void apply(const v1::Vm::Verdict& verdict, bool needs_agents, v1::Prediction& prediction);

// The gauges of each VM's verdict and fence.
std::vector<prometheus::MetricFamily> metrics_of(std::span<const v1::Vm> vms);

}  // namespace pageferry
