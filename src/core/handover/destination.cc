#include "core/handover/destination.h"

namespace pageferry {
namespace {

using enum Stage;

// A more pressing task waits for the small pages of this many to be placed.
constexpr uint64_t kChunksPerTask = 8;

constexpr Duration kVmmRetry = 1s;

}  // namespace

Destination::Destination(Ledger& ledger, const Settings& settings, Instant now)
    : ledger_(ledger), settings_(settings), lane_status_(settings, now), receiver_(ledger) {
  if (ledger.record().lend_pages != 0) lending_.emplace(ledger, settings.lending, faults_);
  if (stage() == kPreparing) return;
  receiver_.recover();
  if (stage() >= kPaused) receiver_.freeze();
  mapped_.resize(ledger.layout().page_limit().value);
}

Result<> Destination::handle_hello(const wire::Hello& hello, Instant now) {
  if (hello.epoch < epoch_) return fail("a connection is from a source agent that has died");
  if (std::exchange(epoch_, hello.epoch) < hello.epoch) {
    for (LaneId lane : lane_status_.up()) drop(lane, now);
  }
  wakeups_.tasks |= lane_status_.up().empty();
  lane_status_.handle_up(hello.lane, now);
  faults_.handle_lane_up(hello.lane);
  if (lending_) lending_->handle_lane_up(hello.lane);
  lanes_[hello.lane.value] = {.greeted = now};
  return {};
}

void Destination::handle_lane_down(LaneId lane, Instant now) {
  end_write(lane);
  drop(lane, now);
}

void Destination::drop(LaneId lane, Instant now) {
  receiver_.revoke(lane);
  lane_status_.handle_down(lane, now);
  faults_.handle_lane_down(lane);
  // Another lane may have to lead with the requests now.
  wakeups_.everyone();
}

DestinationStep Destination::poll_lane(LaneId lane, Instant now) {
  if (!lane_status_.up().contains(lane)) return HangUp{};
  // An ending is told only once this host has dealt with it, and has it on disk.
  Stage told = has_ended(stage()) && !wound_up_ ? kPreparing : stage();
  if (lane_status_.take_status_turn(lane, told, now)) return status_for(lane, told);
  if (wound_up_) return HangUp{};
  if (receiver_.frozen()) {
    if (std::optional<wire::Request> request = faults_.poll(lane, now)) return *request;
    if (auto frame = lending_ ? lending_->poll_lane(lane, lane_status_.up(), now) : std::nullopt)
      return *frame;
  }
  if (std::optional<wire::Ack> ack = std::exchange(lanes_[lane.value].ack, {})) return *ack;
  if (news_ && told >= kCopying) return wire::Ack{.rivals = std::exchange(news_, {})};
  return Wait{lane_status_.next_heartbeat(lane)};
}

wire::Status Destination::status_for(LaneId lane, Stage told) {
  const Record& record = ledger_.record();
  if (asks_to_keep() && record.has_asked_to_keep == 0) {
    ledger_.update([](Record& r) { r.has_asked_to_keep = 1; });
  }
  return {.stage = told,
          .attempt = record.attempt,
          .reason = asks_to_keep() ? vmm_failure_.value_or(wire::Reason()) : record.reason,
          .faults = faults_.times(),
          .asks_to_keep = asks_to_keep(),
          .greeted = lanes_[lane.value].greeted,
          .lending = lending_figures()};
}

Result<> Destination::begin_frame(LaneId lane, const wire::Frame& frame, Instant now,
                                  Duration unread_for) {
  if (!lane_status_.up().contains(lane)) return fail("a newer source agent has taken over");
  if (const auto* status = std::get_if<wire::Status>(&frame)) return handle_status(*status, now);

  const auto* chunk = std::get_if<wire::Chunk>(&frame);
  const auto* part = std::get_if<wire::StatePart>(&frame);
  bool payload =
      chunk != nullptr || part != nullptr || std::holds_alternative<wire::CleanBitmap>(frame);
  if (!payload || stage() == kPreparing)
    return fail("the source sent a frame that is out of place");
  if (part != nullptr && !state_parts_.admit(*part)) return fail("the state has changed its size");

  if (!std::exchange(lanes_[lane.value].in_batch, chunk != nullptr && chunk->more)) {
    lanes_[lane.value].arrival = now - unread_for;
  }
  if (!has_ended(stage())) received_bytes_ += wire::link_bytes(frame);
  // With no claim, the payload of a frame that comes after the end is read and dropped.
  if (chunk == nullptr || has_ended(stage())) return {};
  return receiver_.begin_chunk(lane, *chunk);
}

void Destination::finish_state(Instant now) {
  has_state_ = true;
  receiver_.freeze();
  ledger_.update([&](Record& record) { record.paused = std::min(record.paused, now); });
  wakeups_.tasks = true;
}

void Destination::end_write(LaneId lane) {
  receiver_.end_write(lane);
  wakeups_.tasks |= has_ended(stage());
}

void Destination::handle_allocated(const Result<>& result, Instant now) {
  shortage_.reset();
  if (result) return;
  if (result.error().kind == Error::Kind::kInvalid) return handle_memory_lost(now);
  shortage_ = std::string_view(result.error().message);
  if (!knows_of_pause()) give_up(result.error().message, now);
}

Result<> Destination::finish_frame(LaneId lane, const wire::Frame& frame,
                                   std::vector<PageRange>& sealed, Instant now) {
  sealed.clear();
  if (!lane_status_.up().contains(lane)) return fail("a newer source agent has taken over");
  if (has_ended(stage())) return {};

  Sequence sequence;
  if (const auto* chunk = std::get_if<wire::Chunk>(&frame)) {
    sequence = chunk->sequence;
    receiver_.finish_chunk(lane, sealed);
    if (lending_) lending_->handle_settled({chunk->chunk, chunk->chunk + 1}, sealed, now);
  } else if (const auto* bitmap = std::get_if<wire::CleanBitmap>(&frame)) {
    sequence = bitmap->sequence;
    PF_TRY(receiver_.handle_clean_bitmap(*bitmap, sealed));
    ChunkRange chunks{bitmap->first, bitmap->first + bitmap->masks.size()};
    if (lending_) lending_->handle_settled(chunks, sealed, now);
    if (!sealed.empty() && ledger_.layout().page_bytes(chunks.first) == kBlockBytes)
      leave_unplaced(chunks, sealed);
  } else if (const auto* part = std::get_if<wire::StatePart>(&frame)) {
    sequence = part->sequence;
    if (wants_state() && state_parts_.add(*part)) finish_state(now);
  } else {
    return {};
  }
  if (Lane& state = lanes_[lane.value]; !state.in_batch) state.ack = {sequence, state.arrival};
  for (PageRange pages : sealed) {
    for (PageIndex page = pages.first; page < pages.limit; ++page) {
      placed_twice_ += mapped_[page.value] ? 1 : 0;
    }
  }
  placing_ += sealed.size();
  step(now);
  return {};
}

// One CleanBitmap seals tens of thousands of small pages, and placing them would stop its lane for
// tens of milliseconds. So the lane places only those that vCPUs wait for, and the rest are a task.
// Those that are left at the end need no placing, since nothing traps any more.
void Destination::leave_unplaced(ChunkRange chunks, std::vector<PageRange>& sealed) {
  sealed = faults_.awaited_among(sealed);
  unplaced_.push_back(chunks);
  wakeups_.tasks = true;
}

void Destination::take_unplaced(std::vector<PageRange>& runs) {
  runs.clear();
  if (next_task() != Task::kPlace) return;
  ChunkRange& rest = unplaced_.back();
  for (uint64_t taken = 0; taken < kChunksPerTask && rest.size() > 0; ++rest.first) {
    // A hole cannot be placed, and a thin VM is mostly holes.
    if (!receiver_.may_hold_data(rest.first)) continue;
    ++taken;
    PageRange pages = ledger_.layout().pages({rest.first, rest.first + 1});
    for (PageIndex page = pages.first; page < pages.limit; ++page) {
      if (ledger_.is_sealed(page) && !mapped_[page.value]) append(runs, {page, page + 1});
    }
  }
  if (rest.size() == 0) unplaced_.pop_back();
  placing_ += runs.size();
}

Result<> Destination::handle_status(const wire::Status& status, Instant now) {
  if (status.progress.millionths >= progress_.millionths) progress_ = status.progress;
  if (has_ended(stage())) return {};

  bool owner = stage() == kHandedOver;
  if (status.stage == kCompleted || (status.stage == kHandedOver && stage() < kPaused) ||
      (stays_at_source(status.stage) && owner)) {
    return fail("the source is in a stage that is out of place");
  }
  if (status.stage >= kPausing && ledger_.record().source_has_paused == 0) {
    ledger_.update([](Record& record) { record.source_has_paused = 1; });
  }
  if (status.stage == kHandedOver && !owner) {
    take_ownership(now);
  } else if (status.stage == kLost && (owner || holds_whole_vm())) {
    // What is here may be all that is left of the VM, so an operator decides.
    source_lost_ = status.reason;
  } else if (has_ended(status.stage)) {
    advance(status.stage, now, fmt::format("{}: {}", peer(), status.reason.view()));
  }
  return {};
}

void Destination::handle_rivals(const wire::Rivals& rivals) {
  if (lane_status_.up().empty()) return;
  news_ = rivals;
  wakeups_.lanes.add(*lane_status_.up());
}

bool Destination::handle_fault(PageIndex page, Instant now, ThreadId thread) {
  if (has_ended(stage())) return false;
  // Only a VMM's scribbling can have sealed a page before its memory is ready.
  if (stage() != kPreparing && ledger_.is_sealed(page)) {
    ++placing_;
    return true;
  }
  faults_.add(page, now);
  stalls_.handle_fault(thread, {page}, now);
  if (!lane_status_.up().empty()) wakeups_.lanes.add(*lane_status_.up());
  return false;
}

void Destination::handle_placed(PageRange pages, bool mapped, Instant now) {
  faults_.handle_placed(pages, now);
  stalls_.handle_placed(pages, now);
  for (PageIndex page = pages.first; mapped && page < pages.limit; ++page) {
    mapped_[page.value] = true;
  }
  --placing_;
  wakeups_.tasks |= has_ended(stage());
  step(now);
}

void Destination::handle_block_fault(PageIndex page, uint64_t offset, Instant now,
                                     ThreadId thread) {
  if (!is_lending() || !lending_->covers(page)) return;
  lending_->handle_fault(page, offset, now);
  // A sealed page may be back already. Lending counts the waits for those that are not.
  if (ledger_.is_sealed(page)) return;
  ChunkIndex chunk = ledger_.layout().footprint(page).chunks.first + offset / kChunkBytes;
  BlockMask block = BlockMask{1} << offset % kChunkBytes / kBlockBytes;
  stalls_.handle_fault(thread, {page, chunk, block}, now);
}

void Destination::handle_lent(const Loan& loan, Instant now) {
  lending_->handle_lent(loan);
  stalls_.handle_lent(loan.chunk, loan.blocks, now);
}

Wakeups Destination::poll_wakeups() {
  LaneSet up = lane_status_.up();
  if (lending_ && lending_->poll_news() && !up.empty()) wakeups_.lanes.add(*up);
  return std::exchange(wakeups_, {});
}

void Destination::handle_taken_back(PageRange pages, Instant now) {
  lending_->handle_taken_back(pages, now);
  stalls_.handle_placed(pages, now);
  step(now);
}

Task Destination::next_task() const {
  if (has_ended(stage())) {
    bool quiet = !receiver_.is_writing() && placing_ == 0;
    return quiet && !wound_up_ ? Task::kCleanUp : Task::kNone;
  }
  if (stage() == kPreparing) return Task::kPrepare;
  if (retry_at_ != kNever) return Task::kNone;
  if (stage() == kCopying && has_state_) return Task::kLoad;
  if (stage() == kHandedOver && resumed_ == kNever) return Task::kResume;
  // Not in the blackout, which it could make longer, and not once it only puts off the end.
  bool pays = resumed_ != kNever && receiver_.missing_bytes() > 0;
  return pays && !unplaced_.empty() ? Task::kPlace : Task::kNone;
}

void Destination::handle_prepared(const Result<>& result, Instant now) {
  if (stage() != kPreparing) return;
  if (!result) return give_up(result.error().message, now);
  mapped_.resize(ledger_.layout().page_limit().value);
  advance(kCopying, now);
}

void Destination::handle_loaded(const Result<>& result, Instant now) {
  if (stage() != kCopying) return;
  if (!result) return retry_later(result.error(), now);
  vmm_failure_.reset();
  advance(kPaused, now);
}

// A resume that has failed may have let the VM run for a moment, so it cannot go back. But all of
// it is still there, and the cause may pass.
void Destination::handle_resumed(const Result<>& result, Instant now) {
  if (!result) return retry_later(result.error(), now);
  vmm_failure_.reset();
  resumed_ = now;
  step(now);
}

void Destination::retry_later(const Error& failure, Instant now) {
  vmm_failure_ = std::string_view(failure.message);
  retry_at_ = now + kVmmRetry;
  lane_status_.tell_again();
  wakeups_.everyone();
}

void Destination::handle_wound_up() {
  wound_up_ = true;
  wakeups_.everyone();
}

void Destination::handle_vmm_gone(Instant now) { give_up("the VMM has exited", now); }

void Destination::handle_memory_lost(Instant now) { give_up("the VM's memory was cut short", now); }

Instant Destination::handle_time(Instant now) {
  if (now >= retry_at_) retry_at_ = kNever;
  if (stage() >= kPaused || knows_of_pause() || !lane_status_.up().empty()) return retry_at_;
  // The source gives up first, so that it is the one to say why.
  Instant deadline = lane_status_.degraded_since() + 2 * settings_.peer_timeout;
  if (now < deadline) return deadline;
  give_up(fmt::format("gave up waiting for {}", waiting_for(now)), now);
  return kNever;
}

void Destination::step(Instant now) {
  if (stage() == kHandedOver && resumed_ != kNever && receiver_.missing_bytes() == 0 &&
      placing_ == 0 && (!lending_ || lending_->all_taken_back())) {
    advance(kCompleted, now, wire::Reason(ledger_.record().reason).view());
  }
}

void Destination::take_ownership(Instant now, std::string_view reason) {
  ledger_.update([&](Record& r) { r.needed_postcopy = receiver_.missing_bytes() > 0 ? 1 : 0; });
  advance(kHandedOver, now, reason);
}

void Destination::advance(Stage stage, Instant now, std::string_view reason) {
  ledger_.advance(stage, now, reason);
  if (has_ended(stage)) {
    for (LaneId lane : lane_status_.up()) receiver_.revoke(lane);
  }
  wakeups_.everyone();
}

void Destination::give_up(std::string_view reason, Instant now) {
  if (!has_ended(stage())) advance(stage() == kHandedOver ? kLost : kFailed, now, reason);
}

}  // namespace pageferry
