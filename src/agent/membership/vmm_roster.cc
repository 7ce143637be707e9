#include "agent/membership/vmm_roster.h"

#include <fmt/core.h>

#include <algorithm>
#include <fstream>
#include <sstream>

namespace pageferry {
namespace {

// When the process started, which tells it from a later one of the same pid. Empty if it has ended.
std::string birth_of(int pid) {
  constexpr int kFieldsFromStateToStart = 19;
  std::string line;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string field;
  if (!(fields >> field) || field == "Z") return "";
  for (int i = 0; i < kFieldsFromStateToStart; ++i) fields >> field;
  return field;
}

}  // namespace

int VmmRoster::absentee(std::span<const v1::Vm> attached) const {
  std::ifstream in(file_);
  std::string birth;
  for (int pid = 0; in >> pid >> birth;) {
    if (std::ranges::count(attached, pid, &v1::Vm::pid) == 0 && birth_of(pid) == birth) return pid;
  }
  return 0;
}

// There is no fsync, because the VMMs do not outlive the kernel either.
void VmmRoster::note(std::span<const v1::Vm> attached) {
  std::string pids;
  for (const v1::Vm& vm : attached) pids += fmt::format("{} ", vm.pid());
  if (pids == noted_pids_) return;

  std::error_code error;
  std::filesystem::create_directories(file_.parent_path(), error);
  std::string draft = file_.native() + ".new";
  std::ofstream out(draft);
  for (const v1::Vm& vm : attached) {
    std::string birth = birth_of(vm.pid());
    if (!birth.empty()) out << vm.pid() << ' ' << birth << '\n';
  }
  if (!out.flush()) return;
  std::filesystem::rename(draft, file_, error);
  if (!error) noted_pids_ = pids;
}

}  // namespace pageferry
