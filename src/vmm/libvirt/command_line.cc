#include "vmm/libvirt/command_line.h"

#include <charconv>

#include "base/domain_ticket.h"
#include "base/vm_spec.h"

namespace pageferry::libvirt {
namespace {

constexpr std::string_view kMonitor = "socket,id=charmonitor,fd=";
constexpr std::string_view kGuest = "guest=";

// A comma in the name is doubled, and a single one ends it.
std::string name_in(std::string_view option) {
  if (!option.starts_with(kGuest)) return "";
  std::string name;
  for (size_t at = kGuest.size(); at < option.size(); ++at) {
    if (option[at] == ',') {
      if (!option.substr(at).starts_with(",,")) break;
      ++at;
    }
    name += option[at];
  }
  return name;
}

}  // namespace

std::optional<DomainCommand> read_command(std::span<const std::string> words) {
  DomainCommand command;
  std::string uuid;
  for (size_t i = 1; i < words.size(); ++i) {
    const std::string& option = words[i - 1];
    const std::string& value = words[i];
    if (option == "-name") command.name = name_in(value);
    if (option == "-uuid") uuid = value;
    if (option == "-incoming") command.incoming = true;
    if (option == "-chardev" && value.starts_with(kMonitor)) {
      std::from_chars(value.data() + kMonitor.size(), value.data() + value.size(),
                      command.listener);
      command.monitor_word = i;
    }
  }
  if (command.listener < 0 || !validate_vm_name(uuid)) return {};
  bool has_plain_name = validate_vm_name(command.name).has_value();
  command.ticket = domain_ticket(has_plain_name ? uuid : command.name);
  command.hash_of_uuid = domain_ticket(uuid);
  if (!has_plain_name) command.name = uuid;
  return command;
}

std::string monitor_on(int socket) { return fmt::format("{}{}", kMonitor, socket); }

}  // namespace pageferry::libvirt
