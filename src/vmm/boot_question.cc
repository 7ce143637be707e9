#include "vmm/boot_question.h"

#include "os/wait.h"
#include "vmm/boot_guard.h"
#include "vmm/departure.h"
#include "vmm/socket.h"

namespace pageferry::vmm {
namespace {

// The VMM will wait for a stalled agent once more, so this is long only if another host is asked.
constexpr Duration kPatience = 1s;
constexpr Duration kPatienceAfterADeparture = 10s;

Result<Message> ask_agent(const Boot& boot) {
  auto left = PF_TRY(Departure::read(Departure::folder_beside(boot.socket), boot.vm));
  Instant deadline = now() + (left ? kPatienceAfterADeparture : kPatience);
  Fd socket = PF_TRY(connect_to_agent(boot.socket));
  PF_TRY(send(socket, MayBoot{boot.vm}));
  for (pollfd readable{.fd = socket.get(), .events = POLLIN}; now() < deadline;) {
    wait_for({&readable, 1}, deadline);
    Received answer = receive(socket);
    if (answer.status == Received::Status::kMessage) return answer.message;
    if (answer.status == Received::Status::kClosed) break;
  }
  return fail("no answer");
}

}  // namespace

Result<> ask_whether_it_may_boot(const std::filesystem::path& socket, const std::string& vm) {
  const Boot boot{socket, vm, kNoVmmYet};
  PF_TRY(look_before_calling(boot));
  // An agent of the last release says that it does not know the question, and decides later.
  Result<Message> answer = ask_agent(boot);
  const auto* verdict = answer ? std::get_if<BootVerdict>(&*answer) : nullptr;
  if (verdict != nullptr && verdict->refusal)
    return fail(Error::Kind::kRefused, "the agent refused the VM: {}", *verdict->refusal);
  return check_own_boot(boot, answer.has_value());
}

}  // namespace pageferry::vmm
