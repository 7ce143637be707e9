#pragma once

#include "agent/config/config.h"
#include "pageferry/v1/agent.pb.h"

// The agent's part of `pageferry check`. Only it knows what it has read, and has its own user,
// sandbox and limits.
namespace pageferry {

// It changes with the CA, the certificate and the revocations. It is 0 without TLS.
uint64_t digest_of(const std::optional<TlsFiles>& tls);

// Connects as the library would, and hangs up.
Result<> call_as_a_vmm(const std::filesystem::path& socket);

struct AgentState {
  uint64_t tls_digest = 0;
  bool serves_metrics = false;
  Result<> takes_vms;
  Result<> last_launch;
};

v1::Examination examine_agent(const Config& config, const AgentState& state);

}  // namespace pageferry
