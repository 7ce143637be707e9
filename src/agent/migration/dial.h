#pragma once

#include "agent/host/host.h"
#include "agent/migration/connection.h"
#include "core/handover/ledger.h"

// How a source reaches the destination of `record`. Lanes and dry runs go the same way.
namespace pageferry {

// It may block in the resolver.
Result<Endpoint> locate_destination(const Record& record, Channel channel);

// Begins to connect, and leaves the handshake to the caller.
Result<Connection> dial_destination(const Host& host, const Record& record, Channel channel,
                                    const Endpoint& endpoint);

}  // namespace pageferry
