#include "vmm/libvirt/stream_key.h"

namespace pageferry::libvirt {
namespace {

// By then each of a cancelled migration's channels is idle or blocked. A thread that is still busy
// when another channel fails exits without waking QEMU's migration, which then waits for ever.
constexpr Duration kTimeToCancel = 1s;

Json set_capability(const char* name, bool state) {
  const Json entry = {{"capability", name}, {"state", state}};
  return {{"execute", "migrate-set-capabilities"},
          {"arguments", {{"capabilities", Json::array({entry})}}}};
}

Json set_credentials(const char* id) {
  return {{"execute", "migrate-set-parameters"}, {"arguments", {{"tls-creds", id}}}};
}

}  // namespace

void StreamKey::ask_for(const std::string& destination) {
  end();
  ask(destination);
}

void StreamKey::stop_awaiting() {
  if (!is_in_qemu()) forget();
}

void StreamKey::end() {
  if (is_in_qemu())
    give_qemu({.command = set_credentials(""), .if_refused = [](const std::string&) {}});
  forget();
}

// QEMU's cancel shuts only the main channel, and then waits for the threads that write to the
// others. Under TLS their sockets are often full, and a destination that has exited may leave them
// so for minutes. `yank` shuts them all.
void StreamKey::handle_status(const std::string& status) {
  if (status.empty()) return;
  const bool may_hang = status == "cancelling" && is_loaded() && preferences_.is_parallel();
  yank_at_ = may_hang ? domain_.now() + kTimeToCancel : kNever;
}

Instant StreamKey::handle_time() {
  if (domain_.now() >= yank_at_) {
    yank_at_ = kNever;
    const Json instances = Json::array({{{"type", "migration"}}});
    give_qemu({.command = {{"execute", "yank"}, {"arguments", {{"instances", instances}}}},
               .if_refused = [](const std::string&) {}});  // It has ended by itself.
  }
  return std::min(yank_at_, MoveKey::handle_time());
}

void StreamKey::hide_in(Json& parameters) const {
  if (text_in(parameters, "tls-creds") == id()) parameters["tls-creds"] = "";
}

// Under TLS 1.3, GnuTLS changes keys after 2^24 records. That can crash a QEMU whose return path is
// being read meanwhile. See journal/decisions/qemus-mover-under-a-key.md.
Json StreamKey::more_options() const {
  return {{"priority", "NORMAL:-VERS-ALL:+VERS-TLS1.2:-CIPHER-ALL:+AES-128-GCM"}};
}

MoveKey::Steps StreamKey::steps_to_use() {
  Steps steps;
  // QEMU cannot have that together with TLS.
  if (preferences_.has("zero-copy-send"))
    steps.push_back({set_capability("zero-copy-send", false)});
  // A destination has kept postcopy from its QEMU so far. The two ends have to agree on it.
  if (preferences_.has("postcopy-ram") && is_destination()) {
    steps.push_back({set_capability("postcopy-ram", true), [this](const std::string& why) {
                       domain_.log(fmt::format("QEMU cannot do postcopy here: {}", why));
                       key_.lacks_postcopy = true;
                     }});
  }
  if (!is_destination() && key_.lacks_postcopy)
    steps.push_back({set_capability("postcopy-ram", false)});
  steps.push_back({set_credentials(id())});
  return steps;
}

void StreamKey::handle_loaded() {
  domain_.log(fmt::format("QEMU's own migration has a key from the agents{}",
                          lacks_postcopy() ? ", and goes without postcopy" : ""));
}

}  // namespace pageferry::libvirt
