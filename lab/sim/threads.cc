#include "sim/threads.h"

namespace pageferry::sim {

struct Bell::Life : std::enable_shared_from_this<Life> {
  explicit Life(Process& owner) : process(owner) {}

  void resume(std::coroutine_handle<> thread, Instant time) {
    if (over) return;
    process.timeline.at(time + process.delay(), [self = shared_from_this(), thread] {
      if (self->over) return;
      Instant stopped_until = self->process.stopped_until;
      if (self->process.timeline.now() < stopped_until) return self->resume(thread, stopped_until);
      thread.resume();
    });
  }

  Process& process;
  bool over = false;
};

Duration Process::delay() {
  if (next_delay > 0s) return std::exchange(next_delay, {});
  if (!punctual && dice.one_in(40)) return dice.spread(2us, dice.one_in(100) ? 100ms : 2ms);
  return 1ns + dice.up_to(2us);
}

void Bell::ring() const {
  state_->rung = !state_->waiter;
  nudge();
}

void Bell::nudge() const {
  if (!state_->waiter) return;
  Life& life = *state_->life;
  life.resume(std::exchange(state_->waiter, {}), life.process.timeline.now());
}

Threads::Threads(Process& process)
    : process_(process), life_(std::make_shared<Bell::Life>(process)) {}

Threads::~Threads() { life_->over = true; }

void Threads::spawn(Coroutine<> coroutine) {
  coroutines_.remove_if([](const Coroutine<>& old) { return old.handle().done(); });
  life_->resume(coroutines_.emplace_back(std::move(coroutine)).handle(), process_.timeline.now());
}

void Threads::park(std::coroutine_handle<> thread, const Bell* bell, Instant until) {
  if (bell == nullptr) return life_->resume(thread, until);
  Bell::State& state = *bell->state_;
  if (std::exchange(state.rung, false)) return life_->resume(thread, process_.timeline.now());

  state = {.waits = state.waits + 1, .waiter = thread, .life = life_};
  if (until == kNever) return;
  process_.timeline.at(until, [alarm = *bell, wait = state.waits] {
    if (alarm.state_->waits == wait) alarm.nudge();
  });
}

}  // namespace pageferry::sim
