#include "agent/migration/incoming.h"

#include "agent/host/host_facts.h"
#include "agent/host/launcher.h"

namespace pageferry {
namespace {

// The kernel zeroes about 12 GB a second on each.
constexpr unsigned kAllocatingThreads = 4;

// A source that can be reached decides within a round trip.
constexpr Duration kCancelWait = 3s;

}  // namespace

Incoming::Incoming(Host& host, std::unique_ptr<LedgerFile> file, std::string vm_name, Vm vm)
    : Driver(host, std::move(file), std::move(vm_name), std::move(vm), nullptr, host.settings()),
      lane_context_{
          host, file_->ledger().record().attempt, core_, file_->layout(), vm_, observer_.notes()} {
  std::string_view peer = file_->ledger().record().peer.view();
  host.intake.with([&](Intake& intake) {
    intake.join(lane_context_.attempt, peer,
                {[this] { return core_.lock()->waiting_pages(); },
                 [this](const wire::Rivals& news) { core_.lock()->handle_rivals(news); }});
  });
  if (vm_) vm_->memory().allow_writes();
  if (file_->ledger().record().lend_pages != 0)
    lane_context_.lender.emplace(host, core_, file_->layout(), vm_);
}

Incoming::~Incoming() {
  host_.intake.with([&](Intake& intake) { intake.leave(lane_context_.attempt); });
}

void Incoming::run() {
  Stage stage = core_.lock()->stage();
  if (stage != Stage::kPreparing && !has_ended(stage)) {
    if (lane_context_.lender) start_lending([](const Result<>&) {});
    start_serving_faults();
  }
  do_tasks();
  fault_bell_.ring();
  // No lane is started once the core is stopped.
  std::scoped_lock lock(lanes_mutex_);
  threads_.wait();
}

Result<> Incoming::cancel() {
  for (Instant deadline = now() + kCancelWait;; std::this_thread::sleep_for(1ms)) {
    bool is_last_try = core_.stopped() || now() >= deadline;
    Result<> answer = core_.lock()->cancel(now());
    if (answer || answer.error().kind != Error::Kind::kPending || is_last_try) return answer;
  }
}

Result<> Incoming::switch_over() {
  return fail(Error::Kind::kRefused, "the source decides when to switch over; ask the agent on {}",
              record().peer.view());
}

void Incoming::adopt(Greeted greeted) {
  if (core_.stopped()) return;
  std::scoped_lock lock(lanes_mutex_);
  if (core_.stopped()) return;
  std::unique_ptr<ReceiveLane>& lane = lanes_[greeted.hello.lane.value];
  if (!lane) {
    lane = std::make_unique<ReceiveLane>(lane_context_, greeted.hello.lane);
    threads_.spawn([&lane = *lane] { lane.run(); });
  }
  lane->adopt(std::move(greeted));
}

void Incoming::perform(Task task) {
  if (task == Task::kPrepare) prepare();
  if (task == Task::kLoad) load();
  if (task == Task::kResume) resume();
  if (task == Task::kPlace) place();
  if (task == Task::kCleanUp) clean_up();
}

void Incoming::prepare() {
  std::optional<Result<>> result = vm_ ? Result<>() : find_vmm();
  if (result && *result) {
    uint64_t seals = file_->ledger().seals_offset();
    result = ask_vmm(Task::kPrepare, [&](auto done) { vm_->begin(file_->fd(), seals, done); });
  }
  if (result && *result && lane_context_.lender) {
    result = ask_vmm(Task::kPrepare, [&](auto done) { start_lending(done); });
  }
  if (result && *result) {
    remember(false);
    result = allocate();
  }
  if (!result) return;
  if (*result) file_->populate();
  if (*result) start_serving_faults();
  core_.lock()->handle_prepared(*result, now());
}

std::optional<Result<>> Incoming::find_vmm() {
  const Config::Launcher& launcher = host_.config.launcher;
  std::span shapes = file_->layout().shapes();
  const std::string source(record().peer.view());
  Result<Vm> vm;
  auto await_vmm = [&](Instant deadline, auto hopeless) {
    auto settled = [&] {
      vm = host_.vms.claim_arriving(vm_name_, source, shapes);
      return vm || vm.error().kind != Error::Kind::kNotFound || now() >= deadline || hopeless();
    };
    return await(Task::kPrepare, settled, 5ms);
  };

  // Without its disk, a restarted agent may begin anew a migration whose VMM has yet to return.
  // Then this one makes way, unrecorded, and the source connects again to the one with the ledger.
  auto is_a_twin = [&] { return now() < host_.reattached_by && host_.vms.is_arriving(vm_name_); };
  if (!await_vmm(host_.reattached_by, is_a_twin)) return {};
  if (!vm && is_a_twin()) {
    core_.stop();
    return {};
  }
  if (!vm && vm.error().kind == Error::Kind::kNotFound && !launcher.command.empty()) {
    host_.vms.expect(vm_name_, now() + launcher.timeout);
    Result<Child> child =
        launch(launcher.command, vm_name_, source, host_.config.local.vmm_socket, shapes);
    if (!child) return std::unexpected(child.error());
    if (!await_vmm(now() + launcher.timeout, [&] { return child->failure().has_value(); }))
      return {};
    if (!vm && vm.error().kind == Error::Kind::kNotFound) {
      return std::unexpected(child->failure().value_or(
          fail("the launcher's VMM did not attach within {}; check launcher.command",
               format_duration(launcher.timeout))
              .error()));
    }
  }
  if (!vm) return std::unexpected(vm.error());
  vm_ = *std::move(vm);
  vm_->memory().allow_writes();
  return Result<>();
}

// Huge pages are all had now, so that too few are a refusal and not a stall in postcopy. Small
// pages are only counted, since most of them may be holes.
std::optional<Result<>> Incoming::allocate() {
  Result<> ready = vm_->memory().prepare_for_arrival();
  if (ready) {
    ready = vm_->memory().check_room(record().hole_bytes, PF_TRY(available_small_pages()));
  }
  if (!ready) return ready;

  const Layout& layout = file_->layout();
  std::mutex mutex;
  ChunkIndex next;
  Result<> result;
  auto take_window = [&]() -> std::optional<ChunkRange> {
    std::scoped_lock lock(mutex);
    if (!result || next == layout.chunk_limit()) return {};
    ChunkRange window = layout.window(next);
    next = window.limit;
    return window;
  };
  auto end_with = [&](Result<> error) {
    std::scoped_lock lock(mutex);
    if (result) result = std::move(error);
  };

  ThreadGroup workers;
  for (unsigned i = 0; i < kAllocatingThreads; ++i) {
    workers.spawn([&] {
      while (std::optional<ChunkRange> window = take_window()) {
        if (layout.page_bytes(window->first) == kBlockBytes) continue;
        if (Result<> had = vm_->memory().allocate(layout.extent(*window)); !had) end_with(had);
      }
    });
  }
  if (await(Task::kPrepare, [&] { return workers.size() == 0; }, 2ms)) return result;
  end_with(fail("overtaken"));
  return {};
}

void Incoming::load() {
  auto result = ask_vmm(Task::kLoad, [&](auto done) {
    lane_context_.state.with([&](const std::vector<std::byte>& state) { vm_->load(state, done); });
  });
  if (result) core_.lock()->handle_loaded(*result, now());
}

void Incoming::resume() {
  auto result = ask_vmm(Task::kResume, [&](auto done) { vm_->resume(done); });
  if (result) core_.lock()->handle_resumed(*result, now());
}

void Incoming::place() {
  std::vector<PageRange> runs;
  core_.lock()->take_unplaced(runs);
  for (PageRange pages : runs) lane_context_.place(pages);
  breaks_.take_if_due();
}

void Incoming::clean_up() {
  bool arrived = core_.lock()->stage() == Stage::kCompleted;
  fault_bell_.ring();
  if (Result<> released = arrived ? vm_->faults().release() : Result<>(); !released) {
    log::warn("cannot stop trapping", {{"vm", vm_name_}, {"error", released.error().message}});
  }
  // The VMM may exit when it is told, and the ledger goes with it. So the disk comes first.
  remember(true);
  if (arrived) vm_->end(PAGEFERRY_ARRIVED);
  if (vm_) host_.vms.set_state(vm_, arrived ? v1::Vm::STATE_RUNNING : v1::Vm::STATE_GONE);
  core_.lock()->handle_wound_up();
  if (arrived) vm_->memory().forbid_writes();
  if (vm_ && !arrived) discard();
}

void Incoming::discard() {
  vm_->end(PAGEFERRY_DISCARDED);
  // Pages that were taken back no longer trap, so a VM that may have run would read zeros.
  if (!lane_context_.lender || record().paused == kNever) vm_->memory().discard();
}

void Incoming::start_lending(const VmmSession::Done& done) {
  threads_.spawn([this, done] { lane_context_.lender->run(done, fault_bell_); });
}

void Incoming::start_serving_faults() {
  observer_.set_vmm(vm_->pid());
  threads_.spawn([this] { serve_faults(); });
}

void Incoming::serve_faults() {
  make_punctual("faults", host_.realtime());
  const FaultQueue& queue = vm_->faults();
  queue.wake_all();
  Watchdog::Member member(host_.watchdog, "the thread for the faults of " + vm_name_);
  std::array<Fault, 64> faults;
  for (;;) {
    pollfd events[] = {{.fd = fault_bell_.fd(), .events = POLLIN},
                       {.fd = queue.fd(), .events = POLLIN},
                       member.poll_request()};
    wait_for(events);
    if (events[0].revents != 0) return;
    member.answer(events[2]);
    if (events[1].revents == 0) continue;

    Result<size_t> count = queue.read(faults);
    // Only a VMM that tampers with its userfaultfd gets here. Bulk still brings every page.
    if (!count || (events[1].revents & POLLERR) != 0) std::this_thread::sleep_for(1ms);
    for (Fault fault : std::span(faults).first(count.value_or(0))) {
      serve_fault(file_->layout().page_at(fault.region, fault.offset), fault.thread);
    }
  }
}

void Incoming::serve_fault(PageIndex page, ThreadId thread) {
  bool sealed = false;
  size_t before = 0, after = 0;
  {
    auto core = core_.lock();
    before = core->waiting_pages();
    sealed = core->handle_fault(page, now(), thread);
    after = core->waiting_pages();
  }
  if (sealed) {
    Extent extent = file_->layout().extent(PageRange{page, page + 1});
    if (extent.bytes == kBlockBytes) vm_->faults().fill_hole(extent);
    lane_context_.place({page, page + 1});
  }
  if (after == before) return;
  uint64_t bytes = file_->layout().footprint(page).bytes();
  host_.intake.with(
      [&](Intake& intake) { intake.handle_fault(lane_context_.attempt, bytes, now()); });
}

}  // namespace pageferry
