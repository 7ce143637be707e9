#pragma once

#include <string>
#include <vector>

#include "net/endpoint.h"

// Hosts that have several names or addresses. Both may wait for the resolver.
namespace pageferry {

// Of several addresses, the first at which a connection to `port` is accepted. Each gets a quarter
// of a second's start on the next. A single one is not tried.
Result<Endpoint> find_listener(const std::string& host, uint16_t port);

// What a certificate may call the host at that IP address: its name, its aliases, its name's first
// part if that leads there too, and lastly the address.
Result<std::vector<std::string>> names_for(const std::string& address);

}  // namespace pageferry
