#include "agent/membership/packaged_mover.h"

#include <algorithm>
#include <fstream>
#include <sstream>

#include "os/wait.h"

namespace pageferry {
namespace {

constexpr const char* kScript = "/etc/pageferry/move-domain";
constexpr std::string_view kRefusal = "is Nova's, and only Nova may move it";
constexpr Duration kRestAfterSilence = 2s;

}  // namespace

std::vector<uint32_t> PackagedMover::refused_among(std::span<const v1::Vm> vms,
                                                   const Domains& domains) {
  if (std::ranges::none_of(vms, &v1::Vm::managed) || !refuses_novas_instances()) return {};
  const auto before = std::exchange(is_novas_, {});
  std::vector<uint32_t> refused;
  for (const v1::Vm& vm : vms) {
    if (!vm.managed()) continue;
    const std::filesystem::path file = domains.file_of(vm);
    std::error_code ignored;
    const std::pair key(vm.pid(), std::filesystem::last_write_time(file, ignored));
    if (auto known = before.find(key); known != before.end()) {
      is_novas_.insert(*known);
    } else if (now() >= asks_again_at_) {
      Result<bool> answer =
          ask_if_novas(config_.run_dir / "../libvirt-sock-ro", file.stem().native());
      if (answer) is_novas_[key] = *answer;
      if (!answer) asks_again_at_ = now() + kRestAfterSilence;
    }
    if (is_novas_.contains(key) && is_novas_.at(key)) refused.push_back(vm.pid());
  }
  return refused;
}

// The command names either the script or its unit, pageferry-move-domain.
bool PackagedMover::refuses_novas_instances() const {
  auto names_it = [](const std::string& word) {
    return word.contains(kScript) || word.contains("pageferry-move-domain");
  };
  if (std::ranges::none_of(config_.migrate_command, names_it)) return false;
  std::ostringstream script;
  script << std::ifstream(kScript).rdbuf();
  return script.view().contains(kRefusal);
}

}  // namespace pageferry
