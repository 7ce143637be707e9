#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "vmm/boot_guard/rule/departure.h"

// How a host that a VM has left finds out whether the VM runs elsewhere: what each host answers,
// and how the asker follows those answers.
namespace pageferry::boot_rule {

// The host to ask next, from the record of the host that has answered.
struct Referral {
  std::string move;
  std::string peer;
  std::string address;   // With the port.
  bool is_lead = false;  // Silence from there on refuses no boot.

  bool operator==(const Referral&) const = default;
};

struct Answer {
  enum class Kind : uint8_t {
    kNotYet,  // The host cannot tell now, or has not been heard.
    kNever,   // It will not be able to tell, or may not be asked.
    kRuns,
    kNotHere,  // And the host has not sent the VM on.
    kSentOn,
  };

  Kind kind = Kind::kNotYet;
  std::string why;  // For an operator, unless the answer is a yes or a no.
  Referral next;    // Only with kSentOn.
};

// What a host knows of the VM. A VM goes from an arrival to a VMM, to a move away, and to the
// record alone. So a host that reads the fields in their order finds it in one at least.
struct Presence {
  Result<> has_heard_all;              // Fails if a VMM that has yet to attach may have the VM.
  bool former_vmm_may_attach = false;  // One that has received the VM here.
  bool was_moving = false;             // A move was open that may hold a copy.
  bool runs = false;                   // In an attached VMM.
  bool is_moving = false;              // As `was_moving`.
  // A VMM has been told to run the VM, and has neither exited nor confirmed that it is discarded.
  bool may_still_run = false;
  Result<std::optional<vmm::Departure>> left;
};

Answer answer(const Presence& presence);
// Whether the answer rests only on the host's record, so that the asker may go on to boot the VM.
bool has_no_copy(const Presence& presence);

// The asker's way to the other hosts.
class OtherHosts {
 public:
  virtual ~OtherHosts() = default;

  // Asks for a few seconds at most, while the answer is kNotYet.
  virtual Answer ask(const Referral& host) = 0;
  // Asks once, within the time that is left of the last ask(). With `circle`, that host is to turn
  // its record of that move to the asker.
  virtual Answer ask_again(const Referral& host, const std::optional<std::string>& circle) = 0;
  virtual bool is_out_of_time() const = 0;
};

struct Finding {
  enum class Kind : uint8_t { kNowhere, kRuns, kUnknown };

  Kind kind = Kind::kUnknown;
  std::string text;  // For an operator. It follows "the VM".
};

// Follows the VM from host to host. Silence and errors are kUnknown, unless only a lead has named
// that host.
Finding search(const vmm::Departure& left, OtherHosts& hosts);

}  // namespace pageferry::boot_rule
