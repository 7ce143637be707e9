#include "vmm/qemu/launch.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

#include "base/vm_spec.h"
#include "vmm/qemu/hazards.h"

namespace pageferry::qemu {
namespace {

constexpr const char* kOrders = "PAGEFERRY_QEMU_ORDERS";
constexpr const char* kPreload = "LD_PRELOAD";

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

}  // namespace

Result<> exec_qemu(std::vector<std::string> command, std::string name, bool incoming,
                   const std::filesystem::path& adapter) {
  PF_TRY(validate_vm_name(name));
  PF_TRY(check_command(command));
  // The loader would only warn, and QEMU would wait for ever.
  if (::access(adapter.c_str(), R_OK) != 0) return fail_errno("finding {}", adapter.native());
  if (adapter.native().find_first_of(" :") != std::string::npos) {
    return fail("{} cannot be preloaded: its path has a space or a colon", adapter.native());
  }

  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM, 0, ends) != 0) return fail_errno("making QEMU's monitor");
  Fd ours(ends[0]), theirs(ends[1]);
  bool start_paused = std::ranges::count(command, "-S") > 0;
  std::string orders = fmt::format("{} {:d} {:d} {}", name, incoming, start_paused, ours.get());
  ::setenv(kOrders, orders.c_str(), 1);
  ::setenv(kPreload, fmt::format("{}:{}", adapter.native(), variable(kPreload)).c_str(), 1);

  command.insert(command.end(),
                 {"-S", "-chardev", fmt::format("socket,id=pageferry,fd={}", theirs.get()), "-mon",
                  "chardev=pageferry,mode=control"});
  if (incoming) command.insert(command.end(), {"-incoming", "defer"});
  std::vector<char*> words;
  for (std::string& word : command) words.push_back(word.data());
  words.push_back(nullptr);
  ::execvp(words[0], words.data());
  return fail_errno("running {}", command[0]);
}

std::optional<Orders> take_orders() {
  Orders orders;
  std::istringstream text(variable(kOrders));
  if (!(text >> orders.name >> orders.incoming >> orders.start_paused >> orders.monitor)) return {};
  ::fcntl(orders.monitor, F_SETFD, FD_CLOEXEC);
  ::unsetenv(kOrders);
  std::string preloads = variable(kPreload);
  ::setenv(kPreload, preloads.substr(preloads.find(':') + 1).c_str(), 1);
  return orders;
}

}  // namespace pageferry::qemu
