#pragma once

#include <optional>
#include <string>

#include "agent/host/host.h"

// Where a VM has lately moved to, for an agent that has not seen it leave: the history keeps no
// address of a move that has completed. It lies beside the agent's sockets, where no disk can hold
// a boot up. Failures are ignored.
namespace pageferry::departure_note {

// It keeps `vm`, `peer`, `memory_bytes` and `ask_at`.
void write(const Host& host, const v1::Migration& completed);
// Nothing once it is older than Departures::kLately.
std::optional<v1::Migration> read(const Host& host, const std::string& vm);
void renew(const Host& host, const std::string& vm);
void forget(const Host& host, const std::string& vm);

}  // namespace pageferry::departure_note
