#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agent/libvirt/domains.h"
#include "base/lookup.h"
#include "wire/frames.h"

// QEMU's own postcopy completes once all memory is at the destination, and the source's libvirt
// then reports success whatever the destination's has said. A libvirtd that restarts there before
// it has finished the move ends the domain. So the source's agent asks the destination's.
namespace pageferry::postcopy_end {

enum class Answer : uint8_t {
  kNoObjection,  // The destination's agent has looked, and nothing speaks against QEMU's word.
  kNotYet,       // That agent cannot tell, or its libvirtd has yet to finish the move.
  kGone,         // That libvirtd has restarted during the move, and does not have the domain.
  kSilence       // No agent has answered.
};

// How a source reaches the agents of its destinations, by their IP addresses.
struct Destinations {
  // Asks about a move that began so long ago. It waits for seconds.
  std::function<Answer(const std::string& vm, const std::string& address, Duration age)> ask =
      [](auto&&...) { return Answer::kSilence; };
  // Whether an agent there has taken a key from this one. It never waits.
  std::function<bool(const std::string& address)> has_taken_key = [](auto&&) { return false; };
};

// An agent that does not know this question takes it for a dry run, and so has no objection.
wire::Hello question(const std::string& vm, Duration age);
// Returns nothing if the hello is no such question. It waits only a moment for libvirtd.
std::optional<wire::Frame> answer(Domains& domains, const wire::Hello& hello);
// Takes the reason for which the question was rejected.
Answer meaning_of(const Lookup<std::string>& rejection);
// Why the outcome of a move is unknown, if that is the last answer about it.
std::string doubt_after(Answer answer);

}  // namespace pageferry::postcopy_end
