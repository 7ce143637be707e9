#include "vmm/libvirt/agents_address.h"

#include <fmt/ranges.h>

#include "os/wait.h"
#include "vmm/key_socket.h"
#include "vmm/libvirt/migration_port.h"
#include "vmm/qemu/launch/teller.h"
#include "vmm/socket.h"

namespace pageferry::libvirt {
namespace {

using vmm::KeyMessage;

// libvirt's monitor waits meanwhile.
constexpr Duration kPatience = 4s;

Result<std::string> have_agent_choose(const std::vector<std::string>& addresses) {
  const Fd socket = PF_TRY(vmm::connect_to_agent(vmm::key_socket_beside(qemu::usual_vmm_socket())));
  PF_TRY(send(socket,
              KeyMessage{KeyMessage::Kind::kChoose, fmt::format("{}", fmt::join(addresses, " "))}));
  for (const Instant deadline = now() + kPatience; now() < deadline;) {
    pollfd answered{socket.get(), POLLIN};
    wait_for({&answered, 1}, deadline);
    const std::optional<KeyMessage> answer = PF_TRY(vmm::receive_key_message(socket));
    if (!answer) continue;
    if (answer->kind == KeyMessage::Kind::kChoose) return answer->text;
    return fail("{}", answer->text);
  }
  return fail("this host's agent does not answer");
}

}  // namespace

std::string address_of_agent(const std::string& destination) {
  const std::vector<std::string> addresses = addresses_of(destination);
  if (addresses.empty()) return "";
  return addresses.size() == 1 ? addresses[0] : have_agent_choose(addresses).value_or(addresses[0]);
}

}  // namespace pageferry::libvirt
