#include "vmm/boot_guard/question.h"

#include "os/wait.h"
#include "vmm/boot_guard/own_host.h"
#include "vmm/socket.h"

namespace pageferry::vmm {
namespace {

// The VMM will wait for a stalled agent once more, so this is long only if another host is asked.
constexpr Duration kPatience = 1s;
constexpr Duration kPatienceAfterADeparture = 10s;

Result<Message> ask_agent(const Boot& boot) {
  const Instant deadline =
      now() + (find_departure(boot).is_absent() ? kPatience : kPatienceAfterADeparture);
  Fd socket = PF_TRY(connect_to_agent(boot.socket));
  PF_TRY(send(socket, MayBoot{boot.vm, boot.is_unfenced, boot.ticket}));
  for (pollfd readable{.fd = socket.get(), .events = POLLIN}; now() < deadline;) {
    wait_for({&readable, 1}, deadline);
    Received answer = receive(socket);
    if (answer.status == Received::Status::kMessage) return answer.message;
    if (answer.status == Received::Status::kClosed) break;
  }
  return fail("no answer");
}

Result<> check_verdict(const Result<Message>& answer) {
  const auto* verdict = answer ? std::get_if<BootVerdict>(&*answer) : nullptr;
  if (verdict == nullptr || !verdict->refusal) return {};
  return fail(Error::Kind::kRefused, "the agent refused the VM: {}", *verdict->refusal);
}

}  // namespace

Result<> ask_whether_it_may_boot(const Boot& boot) {
  PF_TRY(look_before_calling(boot));
  const Result<Message> answer = ask_agent(boot);
  PF_TRY(check_verdict(answer));
  return check_own_boot(boot, answer.has_value());
}

Result<> ask_if_it_has_left(const Boot& boot) {
  const Lookup<departure_record::Filed> left = find_departure(boot);
  if (left.is_absent()) return {};
  if (left.is_found() &&
      !boot_rule::must_ask_agent(left->as_booted(boot.is_unfenced), left->departure))
    return {};
  const Result<Message> answer = ask_agent(boot);
  // A VMM without a manager has yet to attach, and looks at the record itself after that.
  return answer || boot.ticket == Ticket{} ? check_verdict(answer) : check_needs_no_agent(boot);
}

}  // namespace pageferry::vmm
