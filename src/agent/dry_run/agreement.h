#pragma once

#include "agent/host/host.h"
#include "base/lookup.h"
#include "core/handover/ledger.h"
#include "wire/frames.h"

namespace pageferry {

// A manager names the destination only by its IP address. This finds out whether an agent there,
// on the ports that this host uses, has a VMM that waits for `vm`, and returns the name that its
// certificate has: that of the address, or else the address itself. Nothing is begun or reserved.
Result<std::string> agree_with_destination(const Host& host, const Vm& vm,
                                           const std::string& address);

// Sends the key of a domain's move to the agent at that address, which is trusted as for a
// migration. `offer` needs only the VM's name and the fields for a key. It succeeds once the QEMU
// that waits there for the domain has taken the key.
Result<wire::Prospect> give_key_to_destination(const Host& host, wire::Hello offer,
                                               const std::string& address);

// Returns the name of the agent at that address, if it gives any reply to `question`.
Result<std::string> find_agent_at(const Host& host, const wire::Hello& question,
                                  const std::string& address);

// Sends `question` to the agent at that address, and finds the reason if that rejects it. The
// objection is unknown unless an agent has answered.
Lookup<std::string> ask_for_objection(const Host& host, const wire::Hello& question,
                                      const std::string& address);

}  // namespace pageferry
