#pragma once

#include <pageferry.h>

#include "guest/console.h"
#include "guest/machine.h"
#include "guest/options.h"
#include "guest/tripwires.h"

namespace pageferry::guest {

// Joins a Machine to libpageferry, and tells the console of each step.
class Vmm {
 public:
  static constexpr int kDiscardedExitCode = 3;

  Vmm(const Options& options, Memory memory, Truth truth, Console& console);
  ~Vmm();

  // Boots the VM, unless it is incoming, and attaches it to the agent.
  Result<> start();

  // Obeys the console until the guest is to exit.
  void serve();

  // Whether threads may be waiting for memory, so that the destructor might never return.
  bool arriving() const { return arriving_; }

 private:
  static pageferry_callbacks callbacks();
  static pageferry_dirty_log dirty_log();
  static pageferry_throttle throttle(Throttling throttling);

  Result<> attach();
  void await_start() { std::lock_guard lock(starting_); }
  int step(Point before, Point after, const std::function<Result<>()>& work);
  Result<> save(pageferry_state* state);
  Result<> load(std::span<const std::byte> state);
  int start_log();
  void stop_log();
  int limit(const char* name, uint64_t value, const std::function<void(Throttle&)>& set);
  void lift_throttle();
  void end_limit();
  Result<> steer(const pageferry_orders& orders);
  void tell_progress(const pageferry_progress& progress);
  void ended(pageferry_ending ending);

  const Options& options_;
  Console& console_;
  Tripwires tripwires_;
  Machine machine_;
  std::atomic<pageferry_vm*> vm_ = nullptr;
  std::atomic<bool> arriving_ = false;
  std::mutex starting_;  // Keeps callbacks back until vm_ is set and `ready` is sent.
  EventFd moved_;
  uint64_t limit_ = 0;  // Of the throttle, as the console has last been told.
  std::mutex progress_mutex_;
  nlohmann::json progress_;  // Likewise.
};

}  // namespace pageferry::guest
