#include "vmm/qemu/launch/teller.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <cstdlib>
#include <thread>

#include "os/wait.h"
#include "os/wall_clock.h"
#include "vmm/qemu/hooks/exports.h"
#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kShortestRetry = 5ms;
constexpr Duration kLongestRetry = 500ms;

using AddRunStateHandler = void*(void (*)(void* context, bool running, int state), void* context);

}  // namespace

std::string usual_vmm_socket() {
  const char* chosen = std::getenv("PAGEFERRY_VMM_SOCKET");
  return chosen != nullptr && *chosen != '\0' ? chosen : "/run/pageferry/vmm.sock";
}

Teller::Teller(std::string vm) : facts_{.vm = std::move(vm), .stopped_unix_ms = unix_ms()} {
  auto* add_handler = exported<AddRunStateHandler>("qemu_add_vm_change_state_handler");
  if (add_handler == nullptr) return;
  knows_run_state_ = true;
  add_handler(
      [](void* self, bool running, int) {
        static_cast<Teller*>(self)->tell(
            [&](vmm::Facts& facts) { facts.stopped_unix_ms = running ? 0 : unix_ms(); });
      },
      this);
}

void Teller::begin() {
  if (!knows_run_state_) return;
  if (Result<> started = start_thread("pf-teller", [this] { stay_connected(); }); !started)
    say(started.error().message);
}

void Teller::tell(const std::function<void(vmm::Facts&)>& change) {
  std::ignore = catching([&] {
    ScopedLock lock(mutex_);
    change(facts_);
    send();
    return Result<>();
  });
}

// An agent that has missed a change must not go by the facts before it, so it loses the connection.
void Teller::send() {
  if (!socket_) return;
  std::string packet = encode(facts_);
  if (::send(socket_.get(), packet.data(), packet.size(), MSG_NOSIGNAL) < 0)
    ::shutdown(socket_.get(), SHUT_RDWR);
}

void Teller::stay_connected() {
  for (Duration rest = kShortestRetry;; rest = std::min(rest * 5 / 4, kLongestRetry)) {
    Instant called = now();
    pollfd hang_up{.fd = connect(), .events = POLLRDHUP};
    while (hang_up.fd >= 0 && hang_up.revents == 0) wait_for({&hang_up, 1});
    if (now() > called + kLongestRetry) rest = kShortestRetry;
    std::this_thread::sleep_for(rest);
  }
}

// Returns the connection, or -1.
int Teller::connect() {
  sockaddr_un address{.sun_family = AF_UNIX};
  path_.copy(address.sun_path, sizeof address.sun_path - 1);
  ScopedLock lock(mutex_);
  socket_ = Fd(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (::connect(socket_.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0)
    socket_ = Fd();
  send();
  return socket_.get();
}

}  // namespace pageferry::qemu
