#pragma once

#include "agent/evidence/attendance.h"
#include "vmm/departure.h"

// Asks, and answers, whether a VM that has left one host may run on another. docs/wire.md has the
// frames.
namespace pageferry::whereabouts {

struct Finding {
  enum class Kind : uint8_t { kNowhere, kRuns, kUnknown };

  Kind kind = Kind::kUnknown;
  std::string text;  // For an operator. It follows "the VM".
};

// Follows the VM from host to host, for a few seconds at most. Silence and errors are kUnknown,
// unless only a lead has named that host.
Finding search(const Host& host, const std::string& vm, const vmm::Departure& departure);

// Whether a dry run's hello is that of search().
bool is_question(const wire::Hello& hello);
// Whether a VMM runs the VM on this host now. Neither of these waits.
bool runs_here(Host& host, Roster& roster, const std::string& vm);
// A host that has had the VM, and says no, notes that `peer` is about to boot it.
wire::Frame answer(Host& host, Roster& roster, Attendance& attendance, const wire::Hello& question,
                   const std::string& peer);

}  // namespace pageferry::whereabouts
