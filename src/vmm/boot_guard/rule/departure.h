#pragma once

#include <string>

#include "base/ids.h"

namespace pageferry::vmm {

// The record that a VM may run on another host. There is one for each name,
// beside the agent's socket, and anyone can read it. It never expires. The agent keeps them, as
// agent/host/records/departures.h says.
struct Departure {
  // When it refuses a boot.
  enum class Refuses : uint8_t {
    kIfItRuns,      // If another host says so. It is only a lead, and never asks for a word.
    kUnlessFenced,  // The same, until a boot finds that its fence has missed the VM's last run.
    kUnlessDenied,  // Unless the hosts that the VM went to say that they do not have it.
    kAlways,        // It has refused one. Only an operator's word or the VM's return removes it.
  };

  std::string move;
  std::string peer;
  std::string address;  // With the port. It is empty if there is nobody to ask.
  uint64_t bytes = 0;   // Unused, but every release expects the field.
  Refuses refuses = Refuses::kAlways;
  Ticket ticket;  // As its VMM presented it, if it has a manager. Such a record is never firm.
  uint64_t began_unix_ms = 0;  // Of the move. It is 0 in a lead, and in a record of b1b81e6d.

  void note_no_fence() {
    if (refuses == Refuses::kUnlessFenced) refuses = Refuses::kUnlessDenied;
  }
  bool is_firm() const { return refuses == Refuses::kAlways; }
  bool needs_denial() const { return refuses >= Refuses::kUnlessDenied; }
  bool is_lead() const { return refuses == Refuses::kIfItRuns && !move.empty(); }
  bool operator==(const Departure&) const = default;

  std::string text() const;
  // A text that is damaged stands for a VM that may be anywhere.
  static Departure parse(const std::string& text);
};

}  // namespace pageferry::vmm
