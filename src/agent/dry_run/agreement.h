#pragma once

#include "agent/host/host.h"
#include "core/handover/ledger.h"

namespace pageferry {

// A manager names the destination only by its IP address. This finds out whether an agent there,
// on the ports that this host uses, has a VMM that waits for `vm`, and returns the name that its
// certificate has: that of the address, or else the address itself. Nothing is begun or reserved.
Result<std::string> agree_with_destination(const Host& host, const Vm& vm,
                                           const std::string& address);

}  // namespace pageferry
