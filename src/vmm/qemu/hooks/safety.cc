#include "vmm/qemu/hooks/safety.h"

#include <pthread.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <new>
#include <span>
#include <thread>
#include <vector>

#include "base/units.h"
#include "os/poll_until.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kMemoryRetry = 2ms;
constexpr Duration kBetweenLooks = 50us;

// The other model would allocate at a thread's first use.
[[gnu::tls_model("initial-exec")]] thread_local bool waits_for_memory = false;

// The process has one handler, so other threads get what they would get without it.
void handle_failed_allocation() {
  if (!waits_for_memory) throw std::bad_alloc();
  std::this_thread::sleep_for(kMemoryRetry);
}

}  // namespace

void say(std::initializer_list<std::string_view> parts) noexcept {
  std::array<iovec, 8> pieces;
  size_t count = 0;
  auto add = [&](std::string_view text) {
    pieces[count++] = {const_cast<char*>(text.data()), text.size()};
  };
  add("pageferry: ");
  for (std::string_view part : parts) {
    if (count + 1 < pieces.size()) add(part);
  }
  add("\n");
  std::ignore = ::writev(STDERR_FILENO, pieces.data(), static_cast<int>(count));
}

MemoryPatience::MemoryPatience(bool waits) noexcept
    : before_(std::exchange(waits_for_memory, waits)) {
  if (std::get_new_handler() == nullptr) std::set_new_handler(handle_failed_allocation);
}

MemoryPatience::~MemoryPatience() { waits_for_memory = before_; }

Result<> start_thread(const char* name, std::move_only_function<void()> body) noexcept {
  auto run = [name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    Result<> ran = catching([&] { return body(), Result<>(); });
    if (!ran) say(ran.error().message);
  };
  MemoryPatience patience;
  sigset_t all, before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  Result<> started;
  try {
    std::thread(std::move(run)).detach();
  } catch (const std::system_error& error) {
    started = fail("QEMU can start no thread for the adapter: {}", error.what());
  }
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return started;
}

Result<> check_room_for_threads(size_t count) {
  std::vector<std::atomic<pid_t>> ids(count);
  std::atomic<bool> may_end = false;
  Result<> started;
  size_t running = 0;
  for (; running < count; ++running) {
    started = start_thread("pf-room", [&may_end, &id = ids[running]] {
      id = ::gettid();
      poll_until(kNever, kBetweenLooks, [&] { return may_end.load(); });
    });
    if (!started) break;
  }
  may_end = true;
  // The kernel counts a thread for a moment longer than a join would wait.
  for (const std::atomic<pid_t>& id : std::span(ids).first(running)) {
    poll_until(kNever, kBetweenLooks, [&] { return id != 0 && ::tgkill(::getpid(), id, 0) != 0; });
  }
  return started;
}

}  // namespace pageferry::qemu
