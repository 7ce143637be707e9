#include "vmm/libvirt/preferences.h"

#include <algorithm>

namespace pageferry::libvirt {
namespace {

// --parallel and --zerocopy only tune QEMU's own stream. The agents have several connections
// anyway.
constexpr std::string_view kHonoured[] = {
    "auto-converge",           "events",       "late-block-activate", "multifd",
    "pause-before-switchover", "postcopy-ram", "return-path",         "zero-copy-send"};
// Only a flag of the move turns these on: --compressed and --rdma-pin-all.
constexpr const char* kChosen[] = {"compress", "xbzrle", "rdma-pin-all"};
// Where QEMU has these, libvirt turns them on by itself. They only tune QEMU's own stream.
constexpr std::string_view kHidden[] = {"postcopy-preempt", "switchover-ack"};

std::set<std::string> capabilities_in(const Json& arguments) {
  std::set<std::string> names;
  for (const Json& entry : member(arguments, "capabilities"))
    names.insert(text_in(entry, "capability"));
  return names;
}

}  // namespace

Json without_hidden_capabilities(const Json& list) {
  Json shown = Json::array();
  for (const Json& entry : list) {
    if (std::ranges::count(kHidden, text_in(entry, "capability")) == 0) shown.push_back(entry);
  }
  return shown;
}

bool Preferences::are_all_named_by(const Json& arguments) const {
  return std::ranges::includes(capabilities_in(arguments), named);
}

void Preferences::set_capabilities(const Json& arguments) {
  named = capabilities_in(arguments);
  for (const Json& entry : member(arguments, "capabilities")) {
    if (member(entry, "state") == true) {
      capabilities.insert(text_in(entry, "capability"));
    } else {
      capabilities.erase(text_in(entry, "capability"));
    }
  }
}

void Preferences::set_parameters(const Json& arguments) {
  max_bandwidth = number_in(arguments, "max-bandwidth").value_or(max_bandwidth);
  max_postcopy_bandwidth =
      number_in(arguments, "max-postcopy-bandwidth").value_or(max_postcopy_bandwidth);
  downtime_ms = number_in(arguments, "downtime-limit").value_or(downtime_ms);
  if (arguments.contains("tls-creds")) tls = !text_in(arguments, "tls-creds").empty();
}

Result<> Preferences::check_flags() const {
  for (const char* capability : kChosen) {
    if (has(capability)) return fail("libvirt asks for QEMU's {}", capability);
  }
  return {};
}

Result<> Preferences::check() const {
  for (const std::string& capability : capabilities) {
    if (std::ranges::count(kHonoured, capability) == 0) {
      return fail("libvirt asks for QEMU's {}", capability);
    }
  }
  return {};
}

}  // namespace pageferry::libvirt
