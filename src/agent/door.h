#pragma once

#include <atomic>
#include <string>

#include "agent/config/config.h"
#include "base/synchronized.h"
#include "wire/frames.h"

namespace pageferry {

// Whether migrations may begin on this host, given its settings, its planner and a shutdown. Any
// thread may use it. An error of kind kRefused is final.
class Door {
 public:
  enum class State { kOpen, kClosed, kAwaitingPlanner };

  explicit Door(const Config& config);

  // Once it has returned, every migration that got in is listed.
  void set_closed(bool closed) { state_.store(closed ? State::kClosed : State::kOpen); }
  void stay_open_until(Instant time) { open_until_ = time; }

  // It waits for a migration that is just beginning.
  State state() const { return state_.load(); }
  // Calls `begin(State)`, during which that does not change.
  auto hold(auto begin) { return state_.with(begin); }

  bool takes_vms_from(const std::string& peer) const;
  Result<> check_open_to(const std::string& peer, const wire::Hello& hello, State door) const;
  Result<> check_open(State door) const;
  // This is all that a VM needs to leave.
  Result<> check_stays_up() const;

 private:
  Result<> check_no_reboot_is_due() const;

  const Config& config_;
  Synchronized<State> state_;
  std::atomic<Instant> open_until_ = kNever;
};

}  // namespace pageferry
