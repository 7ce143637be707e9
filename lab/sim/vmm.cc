// The library's side of a Vmm. The kernel's is in vmm_memory.cc.

#include "sim/vmm.h"

namespace pageferry::sim {

Vmm::Vmm(World& world, Guest& guest, Role role)
    : world_(world),
      guest_(guest),
      role_(role),
      memory_(role == Role::kSource ? guest.truth() : Memory(guest.truth().size())),
      vm_state_(role == Role::kDestination),
      protected_(guest.layout().page_limit().value),
      sealed_(protected_.size()),
      mapped_(protected_.size()),
      trapping_(role == Role::kDestination),
      process_{world.timeline, world.dice, world.plan.punctual},
      threads_(std::in_place, process_) {
  threads_->spawn(obey());
  if (role == Role::kSource) guest.run_on(*this);
}

void Vmm::begin(const LedgerFile& ledger, Done done) {
  Result<> allowed = ledger_ == ledger ? Result<>() : vm_state_.may_begin();
  if (allowed && ledger_ != ledger && alive()) {
    vm_state_.begin();
    ledger_ = ledger;
  }
  post(Step::kBegin, allowed, std::move(done));
}

void Vmm::pause(Done done) { post(Step::kPause, vm_state_.pause(), std::move(done)); }
void Vmm::load(Done done) { post(Step::kLoad, vm_state_.load(), std::move(done)); }
void Vmm::resume(Done done) { post(Step::kResume, vm_state_.resume(), std::move(done)); }

void Vmm::end(pageferry_ending ending) {
  world_.timeline.require(ending_.value_or(ending) == ending, "one ending",
                          "the VMM at the {} was told of two", name_of(role_));
  ending_ = ending;
  if (vm_state_.end(ending) != true || !vm_state_.gone()) return;
  // One that has no more use for its VM exits, and takes the ledger with it. It may take a while.
  if (ending == PAGEFERRY_DISCARDED) commands_.clear();
  world_.timeline.after(world_.dice.spread(1us, 100ms), [this] { exit(); });
}

void Vmm::exit() {
  if (!alive()) return;
  world_.timeline.trace("the VMM at the {} of VM {} exits", name_of(role_), guest_.number());
  guest_.stop_on(*this);
  threads_.reset();
  waiters_.clear();
  block_waiters_.clear();
  exit_bell_.ring();
}

void Vmm::post(Step step, Result<> allowed, Done done) {
  commands_.push_back({step, std::move(allowed), std::move(done)});
  command_bell_.ring();
}

Coroutine<> Vmm::obey() {
  for (;;) {
    while (commands_.empty()) co_await threads_->wait(command_bell_);
    Command command = std::move(commands_.front());
    commands_.pop_front();
    co_await threads_->sleep(world_.dice.spread(5us, 1ms));
    if (command.result) command.result = co_await carry_out(command.step);
    co_await threads_->yield();
    command.done(command.result);
  }
}

Coroutine<Result<>> Vmm::carry_out(Step step) {
  if (step == Step::kPause) {
    guest_.stop_on(*this);
    if (!saved_) saved_ = unless_failing();
    co_return *saved_;
  }
  if (step == Step::kLoad) {
    while (!loaded_ && world_.dice.one_in(3)) co_await touch_memory();
    if (!loaded_) loaded_ = unless_failing();
    co_return *loaded_;
  }
  if (step == Step::kBegin) co_return unless_failing();

  if (guest_.runner() == this || ending_ == PAGEFERRY_DISCARDED) co_return Result<>();
  world_.timeline.require(role_ == Role::kSource || (loaded_ && *loaded_), "one runner",
                          "the destination resumes a VM that it has not loaded");
  saved_.reset();
  Result<> resumed = unless_failing();
  failed_to_resume_ |= !resumed;
  if (resumed) guest_.run_on(*this);
  co_return resumed;
}

// Loading devices reads guest memory, before the VM has been handed over.
Coroutine<> Vmm::touch_memory() {
  uint64_t block = guest_.draw_block();
  PageIndex page = guest_.page_of(block);
  // A VMM that waits for a page this long makes the handover time out, and rightly so.
  if (world_.plan.rate.time_for(guest_.layout().footprint(page).bytes()) > 500ms) co_return;
  while (!can_touch(block)) {
    if (!block_waiters_.contains(block) && !waiters_.contains(page))
      trap_at(block, [this] { command_bell_.ring(); });
    co_await threads_->wait(command_bell_);
  }
  guest_.read(*this, block);
}

Result<> Vmm::unless_failing() {
  if (!failing_ || world_.dice.one_in(2)) return {};
  failing_ = false;
  return fail("the VMM's step failed");
}

}  // namespace pageferry::sim
