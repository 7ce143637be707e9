#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "os/fd.h"

// How `pageferry run` gets the adapter into an unmodified QEMU. It has to be in that process,
// because a userfaultfd can only be made by the process whose memory it traps.
namespace pageferry::qemu {

// What the adapter is to do. It crosses exec() in the environment.
struct Orders {
  std::string name;
  bool incoming = false;
  bool start_paused = false;  // The user's own -S.
  int monitor = -1;           // Our end of a QMP connection.
};

// Replaces this process with QEMU, stopped, with `adapter` preloaded. It returns only on failure.
Result<> exec_qemu(std::vector<std::string> command, std::string name, bool incoming,
                   const std::filesystem::path& adapter);

// Returns the orders, if there are any, and hides them and the adapter from QEMU's children. Call
// it before there are other threads.
std::optional<Orders> take_orders();

// On an adopted host, QEMU's usual path is a link to our emulator, and QEMU has moved aside.
inline constexpr const char* kUsualQemu = "/usr/bin/qemu-system-x86_64";
inline constexpr const char* kMovedQemu = "/usr/bin/qemu-system-x86_64.distrib";
inline constexpr const char* kEmulator = "/usr/bin/pageferry-qemu";
// Whether that path leads to a pageferry-qemu.
bool is_emulator(const std::filesystem::path& program);

// The QEMU that libvirt's domains get on this host.
inline constexpr const char* kHostsChoice = "/etc/pageferry/qemu";
std::filesystem::path hosts_qemu();

// The adapter that was built or installed with this program.
std::filesystem::path own_adapter();

// The steps of starting QEMU, for other ways of doing so.

struct MonitorSockets {
  Fd ours;
  Fd qemus;
};
Result<MonitorSockets> make_monitor_sockets();
// Gives QEMU a monitor for the adapter.
Result<MonitorSockets> add_monitor(std::vector<std::string>& command);

Result<> check_adapter(const std::filesystem::path& adapter);
void preload(const std::filesystem::path& adapter, const char* variable, const std::string& orders);
// Returns what preload() has set the variable to, if anything, and undoes it.
std::string take_preload_variable(const char* variable);
// `program` is for where it is not the first word.
Result<> exec(std::vector<std::string> command, const char* program = nullptr);

}  // namespace pageferry::qemu
