#pragma once

#include <optional>
#include <string>

#include "vmm/boot_guard/rule/search.h"
#include "wire/frames.h"

// How the question for a VM's whereabouts and its answer lie in frames, as docs/wire.md has it.
// Version 9 has no fields for the asker or the next host, so those are text. No other file writes
// or reads that text.
namespace pageferry::question_form {

struct Asker {
  uint16_t port = 0;
  std::string host;                   // If empty, it is reached at the name in its certificate.
  std::optional<std::string> circle;  // The move whose record it has found to lead in a circle.

  bool operator==(const Asker&) const = default;
};

wire::Hello question(MigrationId id, const std::string& vm, Ticket ticket, const Asker& asker);
std::optional<Asker> asker_in(const wire::Hello& question);

wire::Frame frame_of(const boot_rule::Answer& answer);
// An error is as agent/dry_run/inquiry.h gives it for a rejection, or for a call that has failed.
boot_rule::Answer answer_in(const Result<wire::Prospect>& reply);

}  // namespace pageferry::question_form
