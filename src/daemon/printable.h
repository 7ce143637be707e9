#pragma once

#include <string>

#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// Peers and VMMs choose some of our strings. Protobuf refuses to parse a message that holds bad
// UTF-8, and a terminal obeys escape sequences, so these keep printable ASCII of a bounded length.
std::string printable(std::string text);
v1::Migration printable(v1::Migration migration);

// "PHASE_PRECOPY" becomes "precopy". A value from a newer agent has no name here.
std::string word_of(std::string name);

}  // namespace pageferry
