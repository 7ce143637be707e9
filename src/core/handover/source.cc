#include "core/handover/source.h"

namespace pageferry {
namespace {

using enum Stage;
using Error::Kind::kRefused;

// A damaged handshake can look like a refusal, but not this many times.
constexpr unsigned kRefusalsToBelieve = 8;

// A destination that has loaded the VM keeps its memory until it hears that the VM stays here.
constexpr Duration kLongFarewell = 1h;

}  // namespace

Source::Source(Ledger& ledger, LinkScheduler& link, const Settings& settings, Instant now)
    : ledger_(ledger),
      settings_(settings),
      last_answers_(link.last_answers()),
      lane_status_(settings, now),
      table_(ledger, ledger.record().verify != 0),
      sender_(ledger.record().id, table_, link, wakeups_),
      passes_(table_, sender_, ledger.record().fixed_passes, settings.max_blackout),
      owes_farewell_(stage() != kCompleted) {
  ledger_.update([](Record& record) { ++record.epoch; });
  if (stage() >= kPaused) sender_.freeze();
}

wire::Hello Source::hello(LaneId lane, std::string_view vm, Instant now) {
  lanes_[lane.value] = {.greeted = now};
  const Record& record = ledger_.record();
  std::span shapes = ledger_.layout().shapes();
  return {.id = record.id,
          .attempt = record.attempt,
          .epoch = record.epoch,
          .lane = lane,
          .may_begin = record.attempt == AttemptId{} && !has_ended(stage()),
          .vm = vm,
          .shapes = {shapes.begin(), shapes.end()},
          .lend_pages = record.lend_pages != 0};
}

Result<> Source::handle_frame(LaneId lane, const wire::Frame& frame, Instant now) {
  const auto* ack = std::get_if<wire::Ack>(&frame);
  const auto* request = std::get_if<wire::Request>(&frame);
  bool carrying = lanes_[lane.value].carrying;

  if (const auto* status = std::get_if<wire::Status>(&frame)) {
    PF_TRY(handle_status(lane, *status, now));
  } else if (const auto* reject = std::get_if<wire::Reject>(&frame)) {
    return fail(reject->for_good ? Error::Kind::kInvalid : kRefused, "{}", reject->reason.view());
  } else if (has_ended(stage())) {
    return {};
  } else if (ack != nullptr && carrying) {
    PF_TRY(sender_.handle_ack(lane, *ack, now));
  } else if (request != nullptr && carrying && table_.frozen()) {
    if (!ledger_.layout().contains(request->page)) return fail("a request is out of range");
    sender_.handle_request(ledger_.layout().footprint(request->page), request->waiters, now);
  } else if (ledger_.record().lend_pages != 0 && carrying && table_.frozen()) {
    PF_TRY(handle_lending(frame, now));
  } else {
    return fail("the destination sent a frame that is out of place");
  }
  step(now);
  return {};
}

Result<> Source::handle_lending(const wire::Frame& frame, Instant now) {
  const auto* borrow = std::get_if<wire::Borrow>(&frame);
  const auto* prefetch = std::get_if<wire::Prefetch>(&frame);
  if (borrow != nullptr && ledger_.layout().contains(borrow->chunk, borrow->blocks)) {
    sender_.handle_borrow({{borrow->chunk, borrow->chunk + 1}, borrow->blocks}, now);
  } else if (prefetch != nullptr && ledger_.layout().contains(prefetch->chunks)) {
    sender_.handle_prefetch(*prefetch);
  } else {
    return fail("the destination sent a frame that is out of place or out of range");
  }
  return {};
}

Result<> Source::handle_status(LaneId lane, const wire::Status& status, Instant now) {
  // A destination that forgot a migration may begin it again. Only the attempt that we began to
  // fill has our memory, and only its word counts.
  bool ready = status.stage >= kCopying && !has_ended(status.stage);
  if (ledger_.record().attempt == AttemptId{} && ready) {
    ledger_.update([&](Record& record) { record.attempt = status.attempt; });
  }
  AttemptId attempt = ledger_.record().attempt;
  if (attempt != AttemptId{} && status.attempt != attempt) return fail("another attempt answered");

  if (!is_possible(status.stage)) return fail("the destination is in a stage that is out of place");

  Lane& state = lanes_[lane.value];
  if (!lane_status_.up().contains(lane)) {
    wakeups_.tasks |= lane_status_.up().empty();
    lane_status_.handle_up(lane, now);
    last_answers_.handle_answer(peer(), lane.channel(), settings_.peer_timeout, now);
    sender_.handle_greeting(state.greeted, status.greeted, now);
  }
  if (ready && !state.carrying && !has_ended(stage())) {
    state.carrying = true;
    sender_.handle_lane_up(lane);
  }
  follow_peer(status, now);
  offer_state();
  return {};
}

// A restarted destination may have acknowledged the state without having loaded it. But a restart
// breaks every lane, so while one lasts, there is no need to begin again.
void Source::offer_state() {
  if (!state_bytes_ || peer_stage_ >= kPaused || !state_witnesses_.empty()) return;
  // Loading it touches memory, and a log is read much sooner than a page of 1 GiB is compared.
  if (tracking_ == Tracking::kLog && table_.next_scan() && ledger_.layout().has_pages_of(kGiB))
    return;
  for (LaneId lane : LaneSet::all()) {
    if (lanes_[lane.value].carrying) state_witnesses_.add(lane);
  }
  sender_.offer_state(*state_bytes_);
}

// A destination gets nowhere without the VM's state, and never refuses a VM that it owns.
bool Source::is_possible(Stage peer_stage) const {
  if (peer_stage >= kPaused && peer_stage <= kCompleted) return stage() >= kPaused;
  if (stays_at_source(peer_stage)) return peer_resumed_ == kNever;
  return peer_stage != kPausing;
}

void Source::follow_peer(const wire::Status& status, Instant now) {
  if (status.faults.count >= faults_.count) faults_ = status.faults;
  bool lends = ledger_.record().lend_pages != 0;
  if (lends && status.lending && !has_ended(peer_stage_)) lending_ = status.lending;
  if (has_ended(status.stage) && std::exchange(owes_farewell_, false)) wakeups_.everyone();
  if (status.asks_to_keep && !asked_to_keep_) {
    asked_to_keep_ = status.reason;
    wakeups_.tasks = true;
  }
  if (status.stage <= peer_stage_ || has_ended(peer_stage_)) return;
  peer_stage_ = status.stage;
  if (peer_stage_ == kHandedOver || peer_stage_ == kCompleted) {
    peer_resumed_ = std::min(peer_resumed_, now);
    // An operator there took us for powered off. Our copy is still paused, and must stay so.
    if (stage() == kPaused) advance(kHandedOver, now);
  }
  if (!has_ended(peer_stage_) || has_ended(stage())) return;

  std::string reason = fmt::format("{}: {}", peer(), status.reason.view());
  if (peer_stage_ == kCompleted) {
    advance(kCompleted, now, status.reason.view().empty() ? "" : reason);
  } else if (vmm_gone_ || (stage() == kHandedOver && !stays_at_source(peer_stage_))) {
    advance(kLost, now, reason);
  } else {
    advance(peer_stage_ == kCancelled ? kCancelled : kFailed, now, reason);
  }
}

void Source::handle_lane_down(LaneId lane, const Error& why, Instant now) {
  if (std::exchange(lanes_[lane.value].carrying, false)) sender_.handle_lane_down(lane);
  lane_status_.handle_down(lane, now);
  state_witnesses_.remove(lane);
  offer_state();
  last_trouble_ = why.message;
  wakeups_.tasks = true;

  if (why.kind == Error::Kind::kInvalid && stage() == kPreparing &&
      ++refusals_ == kRefusalsToBelieve) {
    give_up(fmt::format("cannot connect to {}: {}", peer(), why.message), now);
  }
}

Reconnector::Need Source::need_for(LaneId lane) const {
  if (!lane_status_.has(lane.channel())) return Reconnector::Need::kAnyLane;
  return sender_.has_flights(lane) ? Reconnector::Need::kThisLane : Reconnector::Need::kNone;
}

SourceStep Source::poll_lane(LaneId lane, Instant now) {
  if (!owes_farewell_) return HangUp{};
  if (!lane_status_.up().contains(lane)) return Wait{};
  if (lane_status_.take_status_turn(lane, stage(), now)) {
    const Record& record = ledger_.record();
    return wire::Status{stage(), record.attempt, record.reason, progress()};
  }

  bool had_scan = table_.next_scan().has_value();
  SourceStep next = sender_.poll(lane, now);
  wakeups_.tasks |= !had_scan && table_.next_scan();
  if (auto* wait = std::get_if<Wait>(&next)) {
    if (stage() == kCopying) step(now);
    wait->until = std::min(wait->until, lane_status_.next_heartbeat(lane));
  }
  return next;
}

Task Source::next_task() const {
  if (has_ended(stage())) {
    bool paused = stays_at_source(stage()) && ledger_.record().paused != kNever;
    if (paused && !resumed_here_ && !vmm_gone_) return Task::kResume;
    return wound_up_ ? Task::kNone : Task::kCleanUp;
  }
  if (stage() < kPausing && !prepared_) return Task::kPrepare;
  if ((stage() == kPausing || stage() == kPaused) && !state_bytes_) return Task::kPause;
  return table_.next_scan() ? Task::kScan : Task::kNone;
}

void Source::handle_prepared(const Result<>& result, Instant now) {
  prepared_ = result.has_value();
  if (!result) give_up(result.error().message, now);
  step(now);
}

void Source::handle_tracking(Tracking tracking, std::string_view why) {
  tracking_ = tracking;
  tracking_note_ = why;
  passes_.handle_tracking(tracking);
}

void Source::handle_scanned(const Scan& scan, const Result<Findings>& found, Instant now) {
  if (!found && !scan.last) return give_up(found.error().message, now);
  if (found) table_.handle_scanned(scan, *found);
  if (!found) table_.handle_scanned(scan, Findings(scan));
  last_scanned_ = now;
  sender_.handle_scanned(now);
  offer_state();
  step(now);
}

void Source::handle_paused(const Result<uint64_t>& state_bytes, Instant now) {
  if (stage() != kPausing && stage() != kPaused) return;
  if (!state_bytes) return give_up(state_bytes.error().message, now);
  state_bytes_ = *state_bytes;
  if (stage() == kPausing) {
    ledger_.update([&](Record& record) { record.progress_at_pause = progress().millionths; });
    advance(kPaused, now);
    sender_.freeze(table_.leaves_out_rewritten() && passes_.allowance() > 0s);
    awaits_only_rest_ = table_.leaves_out_rewritten();
  }
  offer_state();
  step(now);
}

void Source::handle_resumed(const Result<>& result) {
  resumed_here_ = true;
  if (result) return;
  ledger_.update([&](Record& record) {
    record.reason = std::string_view(fmt::format("the VM is still paused here, because {}; {}",
                                                 result.error().message, record.reason.view()));
  });
}

void Source::handle_wound_up() {
  wound_up_ = true;
  wakeups_.everyone();
}

void Source::handle_vmm_gone(Instant now) {
  if (std::exchange(vmm_gone_, true) || stage() >= kHandedOver) return;
  // With its state and its memory in our hands, the VM can still live on at the destination.
  if (!state_bytes_ && peer_stage_ != kPaused) {
    advance(kLost, now, "the VMM at the source has exited");
  }
}

void Source::handle_memory_lost(Instant now) {
  if (!has_ended(stage())) advance(kLost, now, "the VM's memory at the source was cut short");
}

Instant Source::handle_time(Instant now) {
  // It is decided here and not on the lane, because this thread has just looked at the VMM.
  if (agrees_to_keep()) keep_as_asked(now);
  if (now >= give_up_at()) {
    give_up(stage() >= kPausing
                ? fmt::format("the handover took over {}, waiting for {}",
                              format_duration(settings_.pause_timeout), waiting_for(now))
                : fmt::format("gave up waiting for {}; check that its agent runs, and that both "
                              "its ports can be reached",
                              waiting_for(now)),
            now);
  }
  step(now);
  if (owes_farewell_ && now >= farewell_until()) {
    owes_farewell_ = false;
    wakeups_.everyone();
  }

  Instant next = std::min(give_up_at(), owes_farewell_ ? farewell_until() : kNever);
  Instant commit = stage() == kPaused ? handover_due() : now;
  return commit > now ? std::min(next, commit) : next;
}

void Source::keep_as_asked(Instant now) {
  std::string_view failure = asked_to_keep_->view();
  if (failure.empty())
    return advance(kCancelled, now, "cancelled by an operator at the destination");
  advance(kFailed, now, fmt::format("{}: {}", peer(), failure));
}

// Takes every step forward that has become possible.
void Source::step(Instant now) {
  if (agrees_to_keep()) return;
  if (stage() == kPreparing && prepared_ && peer_stage_ == kCopying) advance(kCopying, now);
  if (stage() == kCopying && prepared_) step_precopy(now);
  if (stage() == kPaused && peer_stage_ == kPaused) {
    if (now < handover_due()) return;
    bool whole = table_.pass_is_done();
    ledger_.update([&](Record& record) { record.needed_postcopy = whole ? 0 : 1; });
    table_.include_rewritten();
    advance(kHandedOver, now);
  }
}

// A VM that ran before the news of its clean pages would trap on each, and ask for it. A log's news
// comes within milliseconds, so that is waited for, unless all pages are small: asking for one of
// those takes only a round trip.
Instant Source::handover_due() const {
  if (table_.pass_is_done()) return {};
  bool rest_is_sent = awaits_only_rest_ && !table_.leaves_out_rewritten();
  Instant due = ledger_.record().paused + (rest_is_sent ? 0s : passes_.allowance());
  if (tracking_ != Tracking::kLog || !ledger_.layout().has_huge_pages() || table_.all_kept())
    return due;
  return table_.next_scan() ? kNever : std::max(due, last_scanned_ + settings_.max_blackout);
}

void Source::step_precopy(Instant now) {
  if (passes_.end_if_done(now)) ledger_.update([](Record& record) { ++record.passes; });
  if (passes_.are_enough(ledger_.record().passes)) {
    // Postcopy is not begun over a link that is already half down.
    if (lane_status_.degraded_since() == kNever) advance(kPausing, now);
  } else if (!passes_.under_way()) {
    passes_.begin(now);
    wakeups_.tasks = true;
  }
}

void Source::advance(Stage stage, Instant now, std::string_view reason) {
  ledger_.advance(stage, now, reason);
  if (has_ended(stage)) sender_.stop();
  wakeups_.everyone();
}

void Source::give_up(std::string_view reason, Instant now) {
  if (stage() < kHandedOver) advance(vmm_gone_ ? kLost : kFailed, now, reason);
}

Instant Source::give_up_at() const {
  if (stage() >= kHandedOver || vmm_gone_) return kNever;
  Instant paused = ledger_.record().paused;
  if (stage() >= kPausing) return paused == kNever ? kNever : paused + settings_.pause_timeout;
  Instant deadline = kNever;
  for (Channel channel : {Channel::kUrgent, Channel::kBulk}) {
    if (lane_status_.has(channel)) continue;
    Instant since =
        std::max(lane_status_.last_loss(channel), last_answers_.last_answer(peer(), channel));
    deadline = std::min(deadline, since + settings_.peer_timeout);
  }
  return deadline;
}

Instant Source::farewell_until() const {
  const Record& record = ledger_.record();
  if (record.ended == kNever) return kNever;
  return record.ended + (record.paused == kNever ? settings_.peer_timeout : kLongFarewell);
}

}  // namespace pageferry
