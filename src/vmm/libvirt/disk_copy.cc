#include "vmm/libvirt/disk_copy.h"

namespace pageferry::libvirt {
namespace {

bool lacks_tls(const Json& arguments, const char* address) {
  return text_in(arguments, "tls-creds").empty() &&
         text_in(member(arguments, address), "type") != "unix";
}

// libvirt begins the names of no other nodes so. A domain's own NBD disks are "libvirt-N-storage".
bool connects_in_the_clear(const Json& command) {
  const Json& arguments = member(command, "arguments");
  return text_in(command, "execute") == "blockdev-add" && text_in(arguments, "driver") == "nbd" &&
         text_in(arguments, "node-name").starts_with("migration-") &&
         lacks_tls(arguments, "server");
}

}  // namespace

Answer DiskCopy::answer(const Json& command, bool incoming) {
  if (is_busy()) return Hold{};
  if (connects_in_the_clear(command))
    return answer_connection(member(member(command, "arguments"), "server"));
  follow_server(command, incoming);
  // libvirt says this as each job begins and ends. At a destination that is after the pause.
  if (text_in(command, "execute") == "migrate-set-capabilities" && server_.empty()) forget();
  return is_busy() ? Answer(Hold{}) : Pass{};
}

bool DiskCopy::add_key_to(Json& command) const {
  if (!is_loaded() || !connects_in_the_clear(command)) return false;
  command["arguments"]["tls-creds"] = id();
  return true;
}

Answer DiskCopy::answer_connection(const Json& server) {
  if (!has_asked()) {
    destination_ =
        domain_.resolve(fmt::format("{}:{}", text_in(server, "host"), text_in(server, "port")));
    ask(destination_);
  }
  if (!obstacle()) return is_loaded() ? Answer(Pass{}) : Hold{};

  const Permission permission = permission_for(domain_, preferences_);
  if (permission.is_given) {
    domain_.log(fmt::format("a disk is copied in the clear, because {}", *obstacle()));
    return Pass{};
  }
  const std::string why = fmt::format(
      "{}. Without a key from the agents the domain's disks would be copied in the clear, so that "
      "was not tried. Mend that cause, migrate with --tls, or allow it by creating {} on the "
      "source",
      *obstacle(), permission.file);
  domain_.log(fmt::format("the domain stays here: {}", why));
  logbook_.begin(destination_);
  logbook_.give_up(why);
  return failure("pageferry: " + why);
}

// The server of a backup is started for a domain that has arrived.
void DiskCopy::follow_server(const Json& command, bool incoming) {
  const std::string name = text_in(command, "execute");
  if (name == "nbd-server-start" && incoming && server_.empty() &&
      lacks_tls(member(command, "arguments"), "addr")) {
    server_.push_back(command);
    await();
  }
  if (server_.empty()) return;
  if (name == "block-export-add" || name == "nbd-server-add") server_.push_back(command);
  if (name != "nbd-server-stop") return;
  server_.clear();
  if (!is_in_qemu()) forget();
}

MoveKey::Steps DiskCopy::steps_to_use() {
  if (server_.empty()) return {};
  Steps steps{{.command = {{"execute", "nbd-server-stop"}}}};
  server_.front()["arguments"]["tls-creds"] = id();
  for (const Json& command : server_) steps.push_back({command});
  return steps;
}

void DiskCopy::handle_loaded() { domain_.log("the disks are copied under a key from the agents"); }

}  // namespace pageferry::libvirt
