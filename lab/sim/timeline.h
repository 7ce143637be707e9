#pragma once

#include <fmt/core.h>

#include <functional>
#include <queue>
#include <span>
#include <string>
#include <vector>

#include "base/units.h"

namespace pageferry::sim {

// Virtual time. Events of the same instant happen in the order in which they were posted.
class Timeline {
 public:
  using Event = std::move_only_function<void()>;

  // Exit codes.
  static constexpr int kBrokenPromise = 3;
  static constexpr int kSoughtPromise = 4;

  Timeline(uint64_t seed, bool tracing) : seed_(seed), tracing_(tracing) {}

  // If one of these is broken, the exit code says so.
  void seek(std::span<const std::string> promises) { sought_ = promises; }

  Instant now() const { return now_; }
  void at(Instant time, Event event);
  void after(Duration delay, Event event) { at(now_ + delay, std::move(event)); }
  // Moves on to the next event, of which there is one, and runs it.
  void advance();
  // Moves on to `time` at once, unless an event comes first.
  bool skip_to(Instant time) {
    if (queue_.top().time <= time) return false;
    now_ = time;
    return true;
  }
  uint64_t events() const { return posted_; }

  bool tracing() const { return tracing_; }
  template <typename... Args>
  void trace(fmt::format_string<Args...> format, Args&&... args) const {
    if (tracing_) print(fmt::format(format, std::forward<Args>(args)...));
  }

  // Unless `kept`, says which promise is broken and how, and ends the process.
  template <typename... Args>
  void require(bool kept, std::string_view promise, fmt::format_string<Args...> format,
               Args&&... args) const {
    if (!kept) broken(promise, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  struct Entry {
    Instant time;
    uint64_t order;
    size_t slot;

    auto operator<=>(const Entry&) const = default;
  };

  void print(std::string_view text) const;
  [[noreturn]] void broken(std::string_view promise, std::string_view how) const;

  const uint64_t seed_;
  const bool tracing_;
  std::span<const std::string> sought_;
  Instant now_;
  uint64_t posted_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::vector<Event> slots_;
  std::vector<size_t> free_slots_;
};

// A host's own idea of the time.
struct Clock {
  Duration offset{};
  double drift = 0;

  Instant read(Instant time) const { return time + offset + scale(time.time_since_epoch(), drift); }
  // The true time by which it reads `local`.
  Instant when(Instant local) const {
    if (local == kNever) return kNever;
    Instant time = local - offset;
    return time - scale(time.time_since_epoch(), drift / (1 + drift)) + 2ns;
  }

 private:
  static Duration scale(Duration time, double by) {
    return std::chrono::duration_cast<Duration>(time * by);
  }
};

}  // namespace pageferry::sim
