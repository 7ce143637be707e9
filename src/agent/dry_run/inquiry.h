#pragma once

#include "agent/dry_run/sampler.h"
#include "agent/host/host.h"
#include "core/handover/ledger.h"
#include "wire/frames.h"

// Asks, and answers, whether a host would take a VM. Nothing is begun or reserved.
namespace pageferry {

struct Inquiry {
  wire::Prospect prospect;
  Duration round_trip{};
  Duration kernels_round_trip{};  // The shortest that TCP has seen.
};

// The path's own round trip, by one or more `answers` that each took so long. On a busy host both
// agents wait for cores, which a move's realtime threads and the kernel do not. But the kernel sees
// only as far as the first proxy.
Duration round_trip_of_path(std::vector<Duration> answers, Duration kernels);

// Asks the destination of `record` on both its ports, as the migration would reach them. It fails
// if that agent cannot be reached, is not to be trusted, or rejects the question. The answer also
// says whether a guest with these `traits` could run there.
Result<Inquiry> inquire(const Host& host, const Record& record, const Vm& vm, const Rest& rest,
                        const Traits& traits = {});

// A frame that answers a Hello which only asks.
using Reply = std::variant<wire::Prospect, wire::Reject, wire::Whereabouts>;

// Puts one question. It fails only if no reply comes.
Result<Reply> ask_for_reply(const Host& host, const Record& record, Channel channel,
                            const wire::Hello& hello, const Rest& rest);
// One question that a Prospect answers. A rejection is an error of the kind kRefused if it is for
// good, or kPending.
Result<Inquiry> ask(const Host& host, const Record& record, Channel channel,
                    const wire::Hello& hello, const Rest& rest);

// What the VM of `hello` would find on this host, as far as its VMM and its memory go. `root` is
// where proc and sys are mounted.
// It fails while the VMM that waits has yet to describe its machine.
Result<wire::Prospect> prospect_for(Host& host, const wire::Hello& hello, std::string_view peer,
                                    const std::filesystem::path& root = "/");

}  // namespace pageferry
