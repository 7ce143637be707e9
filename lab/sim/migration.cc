#include "sim/migration.h"

#include "sim/host.h"

namespace pageferry::sim {
namespace {

// A sweep over clean memory takes one round for each GiB.
constexpr unsigned kMostIdleWaits = 2000;

std::string describe(const wire::Frame& frame) {
  if (const auto* status = std::get_if<wire::Status>(&frame)) {
    return fmt::format("status: {}, attempt {}", name_of(status->stage), status->attempt.value);
  }
  if (const auto* c = std::get_if<wire::Chunk>(&frame)) {
    return fmt::format("#{} chunk {}{}: blocks {:x}, data {:x}, zeros {:x}", c->sequence.value,
                       c->chunk.value, c->final ? " final" : "", c->blocks, c->data, c->zeros);
  }
  if (const auto* bitmap = std::get_if<wire::CleanBitmap>(&frame)) {
    return fmt::format("#{} keep from chunk {}", bitmap->sequence.value, bitmap->first.value);
  }
  if (const auto* part = std::get_if<wire::StatePart>(&frame)) {
    return fmt::format("#{} state from {}", part->sequence.value, part->offset);
  }
  if (const auto* ack = std::get_if<wire::Ack>(&frame)) {
    return fmt::format("ack #{}", ack->sequence.value);
  }
  if (const auto* request = std::get_if<wire::Request>(&frame)) {
    return fmt::format("request for page {}", request->page.value);
  }
  if (const auto* borrow = std::get_if<wire::Borrow>(&frame)) {
    return fmt::format("borrow {:#x} of chunk {}", borrow->blocks, borrow->chunk.value);
  }
  if (std::holds_alternative<wire::Prefetch>(frame)) return "prefetch";
  return std::holds_alternative<wire::Hello>(frame) ? "hello" : "reject";
}

}  // namespace

Migration::Migration(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm)
    : host_(host),
      world_(host.world()),
      guest_(guest),
      file_(file),
      ledger_(file.open()),
      vmm_(vmm),
      threads_(std::in_place, host.process()) {
  if (vmm != nullptr) vmm->ring_on_exit(task_event_);
}

Instant Migration::now() const { return host_.now(); }
Instant Migration::when(Instant local) const { return host_.clock().when(local); }

Coroutine<bool> Migration::wait(Socket& socket, LaneId lane, Instant until, Duration patience) {
  if (socket.has_news()) {
    co_await threads_->yield();
    co_return true;
  }
  Instant silent = socket.last_heard() + patience;
  if (world_.timeline.now() >= silent) co_return false;
  note_wait();
  co_await threads_->wait(bells_[lane.value], std::min(when(until), silent));
  co_return true;
}

void Migration::before_call() {
  if (world_.stopwatch != nullptr) world_.stopwatch->start();
}

void Migration::after_call(Stage stage, Wakeups wakeups, std::source_location where) {
  if (world_.stopwatch != nullptr) world_.stopwatch->stop(where.file_name(), where.line());
  for (LaneId lane : wakeups.lanes& asleep_) {
    asleep_.remove(lane);
    bells_[lane.value].ring();
  }
  if (wakeups.tasks) task_event_.ring();

  if (std::exchange(traced_, stage) != stage) {
    world_.timeline.trace("VM {} {} is {} (attempt {}) {}", guest_.number(), name_of(record().role),
                          name_of(stage), record().attempt.value, record().reason.view());
  }
  world_.after_call(guest_.number(), record().role, stage);
}

void Migration::note_wait() {
  world_.timeline.require(++idle_waits_ < kMostIdleWaits, "no spinning",
                          "the {} of VM {} keeps waking for nothing", name_of(record().role),
                          guest_.number());
}

void Migration::trace(LaneId lane, std::string_view verb, const wire::Frame& frame) const {
  if (!world_.timeline.tracing()) return;
  world_.timeline.trace("  VM {} {} lane {} {} {}", guest_.number(), name_of(record().role),
                        lane.value, verb, describe(frame));
}

void Migration::remember() { host_.remember(summary()); }

void Migration::leave() { host_.remove_later(*this); }

}  // namespace pageferry::sim
