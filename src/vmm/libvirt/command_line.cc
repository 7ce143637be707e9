#include "vmm/libvirt/command_line.h"

#include <charconv>

#include "base/vm_spec.h"

namespace pageferry::libvirt {
namespace {

constexpr std::string_view kMonitor = "socket,id=charmonitor,fd=";
constexpr std::string_view kGuest = "guest=";

// A comma in the name is doubled.
std::string name_in(std::string_view option) {
  if (!option.starts_with(kGuest) || option.find(",,") != option.npos) return "";
  return std::string(option.substr(kGuest.size(), option.find(',') - kGuest.size()));
}

// FNV-1a. It keeps two domains of one name from being mixed up, and is no secret.
uint64_t ticket_of(std::string_view uuid) {
  uint64_t hash = 14695981039346656037U;
  for (unsigned char letter : uuid) hash = (hash ^ letter) * 1099511628211U;
  return hash | 1;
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
  if (!validate_vm_name(command.name)) command.name = uuid;
  if (command.listener < 0 || !validate_vm_name(uuid)) return {};
  command.ticket = ticket_of(uuid);
  return command;
}

std::string monitor_on(int socket) { return fmt::format("{}{}", kMonitor, socket); }

}  // namespace pageferry::libvirt
