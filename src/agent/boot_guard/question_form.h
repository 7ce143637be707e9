#pragma once

#include <optional>
#include <string>

#include "agent/dry_run/inquiry.h"
#include "vmm/boot_guard/rule/search.h"
#include "wire/frames.h"

// How the question for a VM's whereabouts and its answer lie in frames, as docs/wire.md has it.
// The answer is a Whereabouts, but for version 9, which names the next host in a Reject's text. The
// asker cannot know its peer's version, so it is always text. No other file writes or reads those.
namespace pageferry::question_form {

struct Asker {
  uint16_t port = 0;
  std::string host;                   // If empty, it is reached at the name in its certificate.
  std::optional<std::string> circle;  // The move whose record it has found to lead in a circle.

  bool operator==(const Asker&) const = default;
};

wire::Hello question(MigrationId id, const std::string& vm, Ticket ticket, const Asker& asker);
// One that no boot has caused, and that the other host therefore takes no note of.
wire::Hello question_by_nobody(const std::string& vm, Ticket ticket);
std::optional<Asker> asker_in(const wire::Hello& question);

// `version` is that of the question.
wire::Frame frame_of(const boot_rule::Answer& answer, uint16_t version);
// An error is that of a call which has failed.
boot_rule::Answer answer_in(const Result<Reply>& reply);

}  // namespace pageferry::question_form
