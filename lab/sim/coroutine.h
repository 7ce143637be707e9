#pragma once

#include <coroutine>
#include <cstdlib>
#include <utility>

namespace pageferry::sim {

template <typename T>
struct Returns {
  void return_value(T result) { value = std::move(result); }
  T take() { return std::move(value); }
  T value{};
};
template <>
struct Returns<void> {
  void return_void() {}
  void take() {}
};

// A function of a simulated thread, which may sleep. It starts when it is awaited. Destroying it
// ends it where it stands, as SIGKILL would.
template <typename T = void>
class [[nodiscard]] Coroutine {
 public:
  struct promise_type;
  using Handle = std::coroutine_handle<promise_type>;

  struct BackToCaller : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle self) noexcept { return self.promise().caller; }
  };
  struct promise_type : Returns<T> {
    Coroutine get_return_object() { return Coroutine(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    BackToCaller final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::abort(); }

    std::coroutine_handle<> caller = std::noop_coroutine();
  };

  Coroutine(Coroutine&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  ~Coroutine() {
    if (handle_) handle_.destroy();
  }

  Handle handle() const { return handle_; }

  bool await_ready() const { return false; }
  Handle await_suspend(std::coroutine_handle<> caller) {
    handle_.promise().caller = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().take(); }

 private:
  explicit Coroutine(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace pageferry::sim
