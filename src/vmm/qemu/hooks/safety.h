#pragma once

#include <exception>
#include <functional>
#include <initializer_list>
#include <string_view>

#include "base/result.h"

// Code that runs inside QEMU may not end it: not for a log line, a thread, an allocation or an
// exception. It logs, starts threads and is entered only by these means.
namespace pageferry::qemu {

// Writes one line to QEMU's stderr, or loses it. It allocates nothing.
void say(std::initializer_list<std::string_view> parts) noexcept;
inline void say(std::string_view text) noexcept { say({text}); }

// While it lasts, an allocation of this thread that fails is repeated until it works. An exception
// in the middle of a step would leave a monitor's command unanswered, or QEMU's settings half set.
// With `waits` false, one that fails throws as usual, which suits a large one.
class MemoryPatience {
 public:
  explicit MemoryPatience(bool waits = true) noexcept;
  ~MemoryPatience();
  MemoryPatience(const MemoryPatience&) = delete;
  MemoryPatience& operator=(const MemoryPatience&) = delete;

 private:
  const bool before_;
};

// Takes a step that returns a Result, with patience for memory. An exception fails the step: the
// JSON library throws one at an answer of an unexpected shape.
auto catching(auto step) noexcept -> decltype(step()) {
  MemoryPatience patience;
  try {
    return step();
  } catch (const std::exception& exception) {
    return fail("a step of the adapter has failed: {}", exception.what());
  }
}

// Starts a thread that is never joined, and runs `body` as catching() would. QEMU reads its signals
// from a signalfd, which sees only those that no thread would take, so this thread takes none.
Result<> start_thread(const char* name, std::move_only_function<void()> body) noexcept;

// QEMU aborts if it cannot start a thread. This fails unless that many could run at once just now,
// and returns when they have gone again.
Result<> check_room_for_threads(size_t count);

}  // namespace pageferry::qemu
