#include "vmm/libvirt/disk_copy.h"

namespace pageferry::libvirt {
namespace {

// Longer than the agent waits for libvirtd and the destination together.
constexpr Duration kPatienceForKey = 20s;
constexpr Duration kAskAgainAfter = 500ms;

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
  if (!steps_.empty()) return Hold{};
  if (connects_in_the_clear(command))
    return answer_connection(member(member(command, "arguments"), "server"));
  follow_server(command, incoming);
  // libvirt says this as each job begins and ends. At a destination that is after the pause.
  if (text_in(command, "execute") == "migrate-set-capabilities" && !is_destination()) forget_key();
  return steps_.empty() ? Answer(Pass{}) : Hold{};
}

bool DiskCopy::add_key_to(Json& command) const {
  if (key_ != Key::kLoaded || !connects_in_the_clear(command)) return false;
  command["arguments"]["tls-creds"] = kOwnId;
  return true;
}

Answer DiskCopy::answer_connection(const Json& server) {
  if (key_ == Key::kNone && !obstacle_) {
    const std::string host = text_in(server, "host");
    destination_ = domain_.resolve(fmt::format("{}:{}", host, text_in(server, "port")));
    if (destination_.empty()) {
      do_without_key(fmt::format("the destination \"{}\" has no IP address", host));
    } else {
      ask(destination_);
    }
  }
  if (!obstacle_) return key_ == Key::kLoaded ? Answer(Pass{}) : Hold{};

  // Whoever can reset the agents' port can keep the key away. So the file for what pageferry does
  // not support counts only for a move whose memory it has in the clear anyway.
  const bool is_supported = preferences_.check_flags() && domain_.check_definition();
  if (domain_.may_fall_back_in_the_clear() ||
      (!is_supported && domain_.may_send_unsupported_in_the_clear())) {
    domain_.log(fmt::format("a disk is copied in the clear, because {}", *obstacle_));
    return Pass{};
  }
  const std::string why = fmt::format(
      "{}. Without a key from the agents the domain's disks would be copied in the clear, so that "
      "was not tried. Mend that cause, migrate with --tls, or allow it by creating {} on the "
      "source",
      *obstacle_, is_supported ? kPermissionFile : kUnsupportedPermissionFile);
  domain_.log(fmt::format("the domain stays here: {}", why));
  logbook_.begin(destination_);
  logbook_.give_up(why);
  return failure("pageferry: " + why);
}

// The server of a backup is started for a domain that has arrived.
void DiskCopy::follow_server(const Json& command, bool incoming) {
  const std::string name = text_in(command, "execute");
  if (name == "nbd-server-start" && incoming && !is_destination() &&
      lacks_tls(member(command, "arguments"), "addr")) {
    server_.push_back(command);
    ask(std::nullopt);
  }
  if (!is_destination()) return;
  if (name == "block-export-add" || name == "nbd-server-add") server_.push_back(command);
  if (name != "nbd-server-stop") return;
  server_.clear();
  if (!has_object_) forget_key();
}

void DiskCopy::ask(const std::optional<std::string>& destination) {
  key_ = Key::kAsked;
  due_ = destination ? domain_.now() + kPatienceForKey : kNever;
  if (Result<> asked = domain_.ask_for_key(destination); !asked)
    do_without_key(asked.error().message);
}

void DiskCopy::handle_key(const Result<std::string>& folder) {
  if (key_ != Key::kAsked) return;
  if (!folder) return do_without_key(folder.error().message);
  key_ = Key::kLoading;
  due_ = kNever;
  has_object_ = true;
  give_qemu({{"execute", "object-add"},
             {"arguments",
              {{"qom-type", "tls-creds-psk"},
               {"id", kOwnId},
               {"dir", *folder},
               {"endpoint", is_destination() ? "server" : "client"}}}});
  if (!is_destination()) return;
  give_qemu({{"execute", "nbd-server-stop"}});
  server_.front()["arguments"]["tls-creds"] = kOwnId;
  for (const Json& command : server_) give_qemu(command);
}

void DiskCopy::give_qemu(Json command) {
  command["id"] = kOwnId;
  steps_.push_back(std::move(command));
  if (steps_.size() == 1) domain_.send_to_qemu(to_line(steps_.front()));
}

void DiskCopy::handle_reply(const Json& reply) {
  if (steps_.empty()) return;
  const std::string name = text_in(steps_.front(), "execute");
  steps_.pop_front();
  if (key_ == Key::kLoading && reply.contains("error")) {
    const std::string why =
        fmt::format("QEMU has refused {}: {}", name, text_in(member(reply, "error"), "desc"));
    steps_.clear();
    if (is_destination()) domain_.confirm_key(fail("{}", why));
    do_without_key(why);
    due_ = kNever;
  }
  if (!steps_.empty()) return domain_.send_to_qemu(to_line(steps_.front()));
  if (key_ != Key::kLoading) return;
  key_ = Key::kLoaded;
  if (is_destination()) domain_.confirm_key({});
  domain_.log("the disks are copied under a key from the agents");
}

// A destination's agent may be restarting.
void DiskCopy::do_without_key(const std::string& why) {
  domain_.drop_key();
  key_ = Key::kNone;
  due_ = is_destination() ? domain_.now() + kAskAgainAfter : kNever;
  if (!is_destination()) obstacle_ = why;
}

void DiskCopy::forget_key() {
  if (std::exchange(key_, Key::kNone) != Key::kNone) domain_.drop_key();
  due_ = kNever;
  obstacle_.reset();
  if (std::exchange(has_object_, false))
    give_qemu({{"execute", "object-del"}, {"arguments", {{"id", kOwnId}}}});
}

Instant DiskCopy::handle_time() {
  if (domain_.now() < due_) return due_;
  if (is_destination()) {
    ask(std::nullopt);
  } else {
    do_without_key("this host's agent does not answer");
  }
  return due_;
}

}  // namespace pageferry::libvirt
