#pragma once

#include <list>
#include <memory>

#include "sim/coroutine.h"
#include "sim/dice.h"
#include "sim/timeline.h"

namespace pageferry::sim {

// What the threads of one program have in common. It outlives them.
struct Process {
  Timeline& timeline;
  Dice& dice;
  bool punctual;  // Otherwise a thread is now and then held up for milliseconds.
  Instant stopped_until;
  Duration next_delay{};  // For whichever thread comes next.

  // How long a thread takes to get from one step to the next, or to wake.
  Duration delay();
};

// Wakes the one thread that waits on it. Copies are the same bell.
class Bell {
 public:
  // If nobody waits, the next wait ends at once.
  void ring() const;
  // Has no effect unless somebody waits.
  void nudge() const;

 private:
  friend class Threads;
  struct Life;
  struct State {
    bool rung = false;
    uint64_t waits = 0;
    std::coroutine_handle<> waiter;
    std::shared_ptr<Life> life;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// Threads that end together, when this is destroyed.
class Threads {
 public:
  // Await it at once: the bell has to outlive it.
  struct Sleep : std::suspend_always {
    void await_suspend(std::coroutine_handle<> thread) const { threads.park(thread, bell, until); }

    Threads& threads;
    const Bell* bell;
    Instant until;
  };

  explicit Threads(Process& process);
  Threads(const Threads&) = delete;
  ~Threads();

  void spawn(Coroutine<> coroutine);

  // Lets anything else happen first.
  Sleep yield() { return sleep({}); }
  Sleep sleep(Duration time) { return {{}, *this, nullptr, process_.timeline.now() + time}; }
  Sleep wait(const Bell& bell, Instant until = kNever) { return {{}, *this, &bell, until}; }

 private:
  void park(std::coroutine_handle<> thread, const Bell* bell, Instant until);

  Process& process_;
  const std::shared_ptr<Bell::Life> life_;
  std::list<Coroutine<>> coroutines_;
};

}  // namespace pageferry::sim
