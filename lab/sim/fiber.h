#pragma once

#include <cstddef>
#include <functional>

namespace pageferry::sim {

// A stack of its own, on which a function can stop halfway and be continued later. Switching is a
// few instructions and no system call, which is why this is not swapcontext(3).
class Fiber {
 public:
  Fiber();
  Fiber(const Fiber&) = delete;
  ~Fiber();

  // The next resume() calls `work`. Whatever ran on this fiber before has returned.
  void prepare(std::move_only_function<void()> work);
  // Runs the fiber until it calls suspend(), or its work returns.
  void resume();
  void suspend();

 private:
  static void enter(Fiber* fiber) noexcept;

  std::byte* const stack_;
  std::move_only_function<void()> work_;
  void* stack_pointer_ = nullptr;  // Of whichever side is not running.
  const void* outer_stack_ = nullptr;
  size_t outer_stack_bytes_ = 0;
};

}  // namespace pageferry::sim
