// The library's side of a Vmm. The kernel's is in vmm_memory.cc.

#include "sim/vmm.h"

namespace pageferry::sim {

Vmm::Vmm(World& world, Guest& guest, Role role, std::function<void()> on_exit)
    : world_(world),
      guest_(guest),
      role_(role),
      on_exit_(std::move(on_exit)),
      memory_(role == Role::kSource ? guest.truth() : Memory(guest.truth().size())),
      allocated_(role == Role::kSource ? guest.allocated_at_first()
                                       : std::vector<bool>(guest.allocated_at_first().size())),
      vm_state_(role == Role::kDestination),
      protected_(guest.layout().page_limit().value),
      sealed_(protected_.size()),
      mapped_(protected_.size()),
      trapping_(role == Role::kDestination),
      process_(world.scheduler) {
  process_.spawn([this] { obey(); });
  if (role == Role::kSource) guest.run_on(*this);
}

void Vmm::begin(const LedgerFile& ledger, Done done) {
  Result<> allowed = ledger_file_ == ledger ? Result<>() : vm_state_.may_begin();
  if (allowed && ledger_file_ != ledger && alive()) {
    vm_state_.begin();
    ledger_file_ = ledger;
    ledger_ = ledger.open();
    ledger_->resume_note() = ResumeNote::kNotBegun;
  }
  post(allowed, [this] { return unless_failing(); }, std::move(done));
}

void Vmm::pause(driver::LeavingVm::Saved saved) {
  world_.timeline.require(alive() || commands_.size() < 100, "no spinning",
                          "the dead VMM of VM {} is asked to pause again and again",
                          guest_.number());
  if (guest_.plan().cap.is_set() && !guest_.plan().manager && !guest_.was_ordered() &&
      ledger_file_) {
    Duration forecast = ledger_file_->open().record().postcopy_forecast;
    world_.timeline.require(
        forecast <= std::max(guest_.plan().cap.max_postcopy, world_.plan.settings.max_blackout),
        "cap holds", "VM {} is paused with a forecast of {}", guest_.number(),
        format_duration(forecast));
  }
  auto save = [this] {
    guest_.stop_on(*this);
    if (!saved_) saved_ = unless_failing();
    if (*saved_ && world_.plan.has_keepers && ledger_file_) ledger_file_->state() = guest_.state();
    return *saved_;
  };
  post(vm_state_.pause(), save,
       [this, agent = agents_gone_, saved = std::move(saved)](const Result<>& result) {
         has_sent_state_ |= result && agent == agents_gone_;
         result ? saved(guest_.state()) : saved(std::unexpected(result.error()));
       });
}

void Vmm::load(std::span<const std::byte> state, Done done) {
  std::vector copy(state.begin(), state.end());
  post(
      vm_state_.load(), [this, copy = std::move(copy)] { return load_once(copy); },
      std::move(done));
}

void Vmm::resume(Done done) {
  post(vm_state_.resume(), [this] { return run_guest(); }, std::move(done));
}

void Vmm::end(pageferry_ending ending) {
  world_.timeline.require(ending_.value_or(ending) == ending, "one ending",
                          "the VMM at the {} was told of two", name_of(role_));
  ending_ = ending;
  log_.reset();
  throttle_.lift();
  if (vm_state_.end(ending) != true || !vm_state_.gone()) return;
  // One that has no more use for its VM exits, and takes the ledger with it. It may take a while.
  if (ending == PAGEFERRY_DISCARDED) commands_.clear();
  world_.timeline.after(world_.dice.spread(1us, 100ms), [this] { exit(); });
}

void Vmm::start_log(std::shared_ptr<Masks> masks, Done done) {
  auto start = [this, masks = std::move(masks)]() -> Result<> {
    log_.reset();
    PF_TRY(unless_failing());
    if (world_.timeline.now() < log_refuses_until_) return fail("the dirty log does not start");
    if (!ending_) log_ = masks;
    logged_.assign(masks->size(), guest_.plan().log_starts_full ? kAllBlocks : 0);
    log_has_missed_ = false;
    return {};
  };
  post({}, start, std::move(done));
}

void Vmm::collect_log(ChunkRange chunks, Done done) {
  auto step = [this, chunks] {
    Result<> collected = collect(chunks);
    lost_log_in_pause_ |= !collected && guest_.runner() != this;
    return collected;
  };
  post({}, step, std::move(done));
}

void Vmm::break_log(Instant until) {
  std::ranges::fill(logged_, 0);
  log_has_missed_ = true;
  log_refuses_until_ = until;
}

void Vmm::set_throttle(const Throttle& throttle, Done done) {
  const VmPlan& plan = guest_.plan();
  world_.timeline.require(plan.cap.is_set() && plan.cap.may_throttle != 0, "no throttle unasked",
                          "VM {} is slowed, which its operator has not allowed", guest_.number());
  auto set = [this, throttle]() -> Result<> {
    PF_TRY(unless_failing());
    if (ending_) return {};
    Instant now = world_.timeline.now();
    if (throttle.dirty_bytes_per_s != 0) {
      throttle_.limit_dirty_rate({static_cast<double>(throttle.dirty_bytes_per_s)}, now);
    } else {
      throttle_.limit_cpu(throttle.cpu_percent);
    }
    throttle_lapses_ = now + kThrottleLease;
    world_.timeline.at(throttle_lapses_, [this] {
      if (world_.timeline.now() >= throttle_lapses_) throttle_.lift();
    });
    return {};
  };
  post(vm_state_.precopying() ? Result<>() : fail("no precopy is under way"), set, std::move(done));
}

void Vmm::handle_agent_gone() {
  ++agents_gone_;
  has_sent_state_ = false;
  throttle_.lift();
  auto stop_log = [this] {
    log_.reset();
    return Result<>();
  };
  if (guest_.plan().dirty_log) post({}, stop_log, [](const Result<>&) {});
}

void Vmm::exit(Duration noticed_after) {
  if (!std::exchange(alive_, false)) return;
  world_.timeline.trace("the VMM at the {} of VM {} exits", name_of(role_), guest_.number());
  guest_.stop_on(*this);
  process_.kill();
  waiters_.clear();
  block_waiters_.clear();
  auto notice = [this] {
    known_to_be_gone_ = true;
    on_exit_();
  };
  noticed_after == Duration() ? notice() : world_.timeline.after(noticed_after, notice);
}

void Vmm::post(Result<> allowed, Step step, Done done) {
  commands_.push_back({std::move(allowed), std::move(step), std::move(done)});
  command_event_.notify();
}

void Vmm::obey() {
  for (;;) {
    while (commands_.empty()) command_event_.wait(kNever);
    Command command = std::move(commands_.front());
    commands_.pop_front();
    process_.work([](const Costs& costs) { return costs.vmm_command; },
                  world_.dice.spread(5us, 1ms));
    Result<> result = command.allowed ? command.step() : command.allowed;
    process_.yield();
    command.done(result);
  }
}

Result<> Vmm::load_once(std::span<const std::byte> state) {
  if (loaded_) return *loaded_;
  world_.timeline.require(std::ranges::equal(state, guest_.state()), "right state",
                          "VM {} is loaded from other bytes than it was saved as", guest_.number());
  while (!world_.plan.costs && world_.dice.one_in(3)) touch_memory();
  loaded_ = unless_failing();
  return *loaded_;
}

Result<> Vmm::run_guest() {
  if (guest_.runner() == this || ending_ == PAGEFERRY_DISCARDED) return {};
  world_.timeline.require(role_ == Role::kSource || (loaded_ && *loaded_), "one runner",
                          "the destination resumes a VM that it has not loaded");
  if (world_.plan.has_fence && guest_.is_stale_at(role_)) return fail("it would run twice");
  saved_.reset();
  ledger_->resume_note() = ResumeNote::kBegun;
  Result<> resumed = unless_failing();
  if (resumed) guest_.run_on(*this);
  return resumed;
}

// Outside scenarios it takes every liberty of the C API: it reports too much, and while the VM
// runs, too late. A log that fails may have lost bits first.
Result<> Vmm::collect(ChunkRange chunks) {
  process_.work(
      [&](const Costs& costs) { return costs.collect.time_for(chunks.size() * kChunkBytes); });
  if (!log_) return fail("the dirty log is off");
  Dice& dice = world_.dice;
  bool running = guest_.runner() == this;
  Result<> sound = unless_failing();
  if (log_has_missed_ && (!running || dice.one_in(3))) sound = fail("the dirty log missed a write");

  bool sloppy = !world_.plan.costs && dice.one_in(4);
  BlockMask in_time = sloppy && running ? dice.next() : kAllBlocks;
  BlockMask too_much = sloppy && dice.one_in(4) ? dice.next() & dice.next() & dice.next() : 0;
  for (uint64_t chunk = chunks.first.value; chunk < chunks.limit.value; ++chunk) {
    if (sound) (*log_)[chunk] |= (logged_[chunk] & in_time) | too_much;
    logged_[chunk] &= ~in_time;
  }
  if (!sound) log_.reset();
  return sound;
}

// Loading devices reads guest memory, before the VM has been handed over.
void Vmm::touch_memory() {
  uint64_t block = guest_.draw_block();
  PageIndex page = guest_.page_of(block);
  // A VMM that waits for a page this long makes the handover time out, and rightly so.
  if (world_.plan.rate.time_for(guest_.layout().footprint(page).bytes()) > 500ms) return;
  while (!can_touch(block)) {
    if (!block_waiters_.contains(block) && !waiters_.contains(page))
      trap_at(block, [this] { command_event_.notify(); });
    command_event_.wait(kNever);
  }
  guest_.read(*this, block);
}

Result<> Vmm::unless_failing() {
  if (!failing_ || world_.dice.one_in(2)) return {};
  failing_ = false;
  return fail("the VMM's step failed");
}

}  // namespace pageferry::sim
