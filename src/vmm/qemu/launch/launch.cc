#include "vmm/qemu/launch/launch.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "vmm/qemu/launch/hazards.h"

namespace pageferry::qemu {
namespace {

constexpr const char* kOrders = "PAGEFERRY_QEMU_ORDERS";
constexpr const char* kPreload = "LD_PRELOAD";

std::string value_of(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// Where execvp() would find it.
std::filesystem::path find_program(const std::string& name) {
  std::istringstream folders(name.contains('/') ? "" : value_of("PATH"));
  for (std::string folder; std::getline(folders, folder, ':');) {
    std::filesystem::path file = std::filesystem::path(folder) / name;
    if (::access(file.c_str(), X_OK) == 0) return file;
  }
  return name;
}

}  // namespace

Result<> exec_qemu(std::vector<std::string> command, std::string name, bool incoming,
                   const std::filesystem::path& adapter) {
  PF_TRY(check_command(command));
  PF_TRY(check_adapter(adapter));
  // The adapter has to be preloaded into QEMU itself.
  if (is_emulator(find_program(command[0]))) command[0] = hosts_qemu();
  std::vector<Fd> memory_files = PF_TRY(lock_memory_files(command));

  bool start_paused = std::ranges::count(command, "-S") > 0;
  command.emplace_back("-S");
  MonitorSockets monitor = PF_TRY(add_monitor(command));
  if (incoming) command.insert(command.end(), {"-incoming", "defer"});
  preload(adapter, kOrders,
          fmt::format("{} {:d} {:d} {}", name, incoming, start_paused, monitor.ours.get()));
  return exec(std::move(command));
}

std::optional<Orders> take_orders() {
  Orders orders;
  std::istringstream text(take_preload_variable(kOrders));
  if (!(text >> orders.name >> orders.incoming >> orders.start_paused >> orders.monitor)) return {};
  ::fcntl(orders.monitor, F_SETFD, FD_CLOEXEC);
  return orders;
}

bool is_emulator(const std::filesystem::path& program) {
  std::error_code missing;
  return std::filesystem::canonical(program, missing).filename() ==
         std::filesystem::path(kEmulator).filename();
}

std::filesystem::path hosts_qemu() {
  std::error_code missing;
  std::filesystem::path chosen = std::filesystem::canonical(kHostsChoice, missing);
  if (missing) chosen = kUsualQemu;
  if (const char* named = std::getenv("PAGEFERRY_QEMU")) chosen = named;
  return is_emulator(chosen) && ::access(kMovedQemu, F_OK) == 0 ? kMovedQemu : chosen;
}

std::filesystem::path own_adapter() {
  std::error_code ignored;
  std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", ignored);
  return (program.parent_path() / "../lib/pageferry/libpageferry-qemu.so").lexically_normal();
}

Result<MonitorSockets> make_monitor_sockets() {
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return fail_errno("making QEMU's monitor");
  return MonitorSockets{Fd(ends[0]), Fd(ends[1])};
}

Result<MonitorSockets> add_monitor(std::vector<std::string>& command) {
  MonitorSockets sockets = PF_TRY(make_monitor_sockets());
  command.insert(command.end(),
                 {"-chardev", fmt::format("socket,id=pageferry,fd={}", sockets.qemus.get()), "-mon",
                  "chardev=pageferry,mode=control"});
  return sockets;
}

// The loader would only warn, and QEMU would wait for ever.
Result<> check_adapter(const std::filesystem::path& adapter) {
  if (::access(adapter.c_str(), R_OK) != 0) return fail_errno("finding {}", adapter.native());
  if (adapter.native().find_first_of(" :") != std::string::npos) {
    return fail("{} cannot be preloaded: its path has a space or a colon", adapter.native());
  }
  return {};
}

void preload(const std::filesystem::path& adapter, const char* variable,
             const std::string& orders) {
  ::setenv(variable, orders.c_str(), 1);
  ::setenv(kPreload, fmt::format("{}:{}", adapter.native(), value_of(kPreload)).c_str(), 1);
}

std::string take_preload_variable(const char* variable) {
  std::string orders = value_of(variable);
  if (orders.empty()) return orders;
  ::unsetenv(variable);
  std::string preloads = value_of(kPreload);
  ::setenv(kPreload, preloads.substr(preloads.find(':') + 1).c_str(), 1);
  return orders;
}

Result<> exec(std::vector<std::string> command, const char* program) {
  std::vector<char*> words;
  for (std::string& word : command) words.push_back(word.data());
  words.push_back(nullptr);
  if (program == nullptr) program = words[0];
  ::execvp(program, words.data());
  return fail_errno("running {}", program);
}

}  // namespace pageferry::qemu
