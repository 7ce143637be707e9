#pragma once

#include <functional>
#include <optional>
#include <string>

#include "agent/libvirt/domains.h"
#include "wire/frames.h"

// QEMU's own postcopy completes once all memory is at the destination, and the source's libvirt
// then reports success whatever the destination's has said. A libvirtd that restarts there before
// it has finished the move ends the domain. So the source's agent asks the destination's.
namespace pageferry::postcopy_end {

enum class Answer : uint8_t {
  kNoObjection,  // Also if nobody can tell, which leaves QEMU's word.
  kNotYet,       // The destination's libvirtd has yet to finish the move.
  kGone          // That libvirtd has restarted during the move, and does not have the domain.
};

// Asks the agent at that IP address about a move that began so long ago. It waits for seconds.
using Ask = std::function<Answer(const std::string& vm, const std::string& address, Duration age)>;

// An agent that does not know this question takes it for a dry run, and so has no objection.
wire::Hello question(const std::string& vm, Duration age);
// Returns nothing if the hello is no such question. It waits only a moment for libvirtd.
std::optional<wire::Frame> answer(const Domains& domains, const wire::Hello& hello);
Answer meaning_of_rejection(std::string_view reason);

}  // namespace pageferry::postcopy_end
