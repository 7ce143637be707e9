#include "core/transfer/sender.h"

#include <algorithm>

namespace pageferry {
namespace {

// With this much queued, the lanes that are at work will be back before the link runs dry. Bulk
// alone never queues as much as urgent frames need.
constexpr Duration kBulkBacklog = 100us;
constexpr Duration kUrgentBacklog = 200us;
// A 1 GiB page takes far longer than any thread is late, so it loses whenever the link idles.
constexpr Duration kLongPageBacklog = 2ms;
// A frame is sent about this much before the link gets to it.
constexpr Duration kWindowSlack = 100us;
// A link that was last used longer ago than this has no queue of ours.
constexpr Duration kLongestHiddenQueue = 100ms;

bool holds(const Cargo& cargo, auto is_meant) {
  const auto* batch = std::get_if<Batch>(&cargo);
  return batch != nullptr && std::ranges::any_of(*batch, is_meant);
}

uint64_t link_bytes(const SourceStep& step) {
  if (const auto* frame = std::get_if<wire::Frame>(&step)) return wire::link_bytes(*frame);
  uint64_t bytes = 0;
  for (const wire::Chunk& chunk : std::get<ChunkFrames>(step)) bytes += wire::link_bytes(chunk);
  return bytes;
}

}  // namespace

Sender::Sender(MigrationId id, Stock& stock, LinkScheduler& link, Wakeups& wakeups)
    : id_(id),
      stock_(stock),
      link_(link),
      wakeups_(wakeups),
      demand_(stock),
      bulk_order_(stock, demand_),
      crew_(lanes_, demand_, wakeups) {
  for (LaneLoad& lane : lanes_) lane.flights.reserve(kMaxFlights);
}

Sender::~Sender() { link_.forget(id_); }

// The path is measured before it is loaded, or a queue that is already there would pass for delay.
void Sender::handle_greeting(Instant sent, Instant arrival, Instant now) {
  ack_timer_.handle_round_trip(now - sent);
  if (arrival == Instant()) return;
  if (link_.backlog(sent) > -kLongestHiddenQueue) clock_.handle_busy_path(now);
  clock_.started(0, sent, arrival, now);
}

void Sender::handle_lane_up(LaneId lane) {
  release_lane(lane);
  crew_.handle_up(lane);
}

void Sender::handle_lane_down(LaneId lane) {
  crew_.handle_down(lane);
  release_next(lane);
  // A precopy frame might still arrive after a newer one for its blocks, and undo it. So it stays
  // in flight until the lane's next connection has replaced this one at the destination.
  if (stock_.frozen()) release_lane(lane);
  wakeups_.add(crew_.up());
}

void Sender::freeze(bool rewritten_last) {
  for (LaneId lane : LaneSet::all()) {
    release_next(lane);
    for (Flight& flight : lanes_[lane.value].flights) release(flight.cargo);
  }
  stock_.begin_last_pass(rewritten_last);
}

void Sender::offer_state(uint64_t bytes, uint16_t peer_version) {
  state_.offer(bytes, peer_version);
  wakeups_.add(crew_.up());
}

void Sender::handle_scanned(Instant now) {
  if (stock_.has_keep()) crew_.staff(crew_.urgent_carriers(now));
  if (stock_.can_sweep()) crew_.staff(crew_.fit_lanes(Channel::kBulk, now));
}

void Sender::stop() {
  for (LaneLoad& lane : lanes_) lane.next.reset();
  crew_.dismiss();
  link_.forget(id_);
}

void Sender::handle_request(const Footprint& page, uint32_t waiters, Instant now) {
  if (!demand_.handle_request(page, waiters, link_.rate(), now)) return;
  bulk_order_.handle_fault(page);
  release_bulk(page);
}

void Sender::handle_borrow(const Footprint& blocks, Instant now) {
  demand_.handle_borrow(blocks, now);
  release_bulk(blocks);
}

// Bulk that has yet to be sent would wait behind the very fault that needs it.
void Sender::release_bulk(const Footprint& page) {
  for (LaneId lane : crew_.up()) {
    const std::optional<Flight>& next = lanes_[lane.value].next;
    if (!next || next->priority == Priority::kUrgent) continue;
    auto is_in_page = [&](const Piece& piece) { return page.overlaps(piece.chunk, piece.blocks); };
    if (holds(next->cargo, is_in_page)) release_next(lane);
  }
}

Result<> Sender::handle_ack(LaneId lane, const wire::Ack& ack, Instant now) {
  // Faults come at the link's full rate, whatever part of it this host has been getting.
  share_.handle_rivals(ack.rivals, link_.nominal(), ack_timer_.usual(), now);
  if (ack.sequence == Sequence{}) return {};

  std::vector<Flight>& flights = lanes_[lane.value].flights;
  auto last = std::ranges::lower_bound(flights, ack.sequence, {}, &Flight::sequence);
  if (last == flights.end() || ack.sequence < last->first)
    return fail("the peer acknowledged a frame that is not in flight");
  if (ack.sequence != last->sequence) return {};  // The rest of its batch is still to come.

  learn(*last, ack, now);
  crew_.handle_ack(lane, ack.sequence);
  for (const Flight& flight : std::span(flights.begin(), last + 1)) {
    link_.window().handle_delivered(flight.slot);
    deliver(flight.cargo);
  }
  flights.erase(flights.begin(), last + 1);
  return {};
}

void Sender::learn(const Flight& flight, const wire::Ack& ack, Instant now) {
  const Slot& slot = flight.slot;
  ack_timer_.handle_round_trip(now - slot.sent);
  ack_timer_.handle_ack(now - slot.ends);
  Instant started = clock_.started(flight.payload_bytes, slot.sent, ack.arrival, now);
  if (flight.priority != Priority::kUrgent)
    ack_timer_.handle_bulk_ack(now - started - (slot.ends - slot.starts));
  Instant ended = std::max(started, now - ack_timer_.round_trip());
  if (share_.is_scouting()) wakeups_.add(crew_.up() & LaneSet::of(Channel::kBulk));
  if (flight.priority != Priority::kUrgent) share_.handle_report(flight.place, started, now);
  // Waiting for the frames of rivals is no sign of a slow link.
  if (share_.has_rivals()) started -= link_.rate().time_for(2 * kChunkBytes);
  link_.handle_report(slot, {started, ended}, now);
  // No queue that hides in the path is longer than the round trip.
  if (!link_.window().is_draining(now) && clock_.poll_doubt(now)) {
    Duration known = std::max<Duration>(link_.backlog(now), 0s);
    link_.window().drain_for(id_, known + ack_timer_.round_trip(), now);
  }
}

void Sender::handle_examined(LaneId lane, const Batch& batch) {
  std::optional<Flight>& next = lanes_[lane.value].next;
  if (!next) return;
  next->cargo = batch;
  for (const Piece& piece : batch) next->payload_bytes += bytes_of(piece.changes.data);
}

SourceStep Sender::poll(LaneId lane, Instant now) {
  std::optional<Flight>& next = lanes_[lane.value].next;
  bool spare = crew_.is_spare(lane, now);
  crew_.handle_busy(lane);
  make_way(lane, now);

  bool fresh = !next;
  if (fresh && !spare && crew_.is_fit(lane, now)) next = take(lane, now);
  if (!next) crew_.handle_idle(lane);
  if (has_urgent_work()) crew_.staff(crew_.urgent_carriers(now));
  bool more_bulk = !spare && has_bulk_work(lane, now);
  if (more_bulk && fresh && next && !crew_.bulk_yields(now))
    crew_.staff(crew_.fit_lanes(Channel::kBulk, now));

  if (!next) {
    // Only an acknowledgement makes a lane fit again, and until then it can rescue nothing.
    if (!crew_.is_fit(lane, now)) return Wait{};
    if (more_bulk) return Wait{now};
    bool wants_room =
        lane.channel() == Channel::kBulk && stock_.can_sweep() && !crew_.is_crowded(Channel::kBulk);
    return Wait{wants_room || !demand_.empty() ? crew_.next_overdue(now) : kNever};
  }
  if (const auto* batch = std::get_if<Batch>(&next->cargo); batch != nullptr && fresh)
    return *batch;
  return launch(lane, now);
}

// Puts back the bulk that a lane holds if no urgent lane can carry a fault, or if it has become too
// large for a link that has turned out slower or shared.
void Sender::make_way(LaneId lane, Instant now) {
  const std::optional<Flight>& next = lanes_[lane.value].next;
  if (!next || next->priority == Priority::kUrgent) return;
  if (crew_.urgent_carriers(now).contains(lane)) {
    rescue_overdue(now);
    if (state_.is_due() || stock_.has_keep() || demand_.is_open()) return release_next(lane);
  }
  if (next->held && next->payload_bytes > bulk_blocks() * kBlockBytes) {
    release_next(lane);
  }
}

std::optional<Flight> Sender::take(LaneId lane, Instant now) {
  if (crew_.urgent_carriers(now).contains(lane)) {
    rescue_overdue(now);
    if (auto part = state_.take()) return Flight{*part, Priority::kUrgent};
    if (crew_.is_crowded(Channel::kUrgent)) return {};
    // For a few KiB, a Keep frees more memory than any page does. But a small page is less to send
    // than a Keep, and its vCPU would wait for all those of a large VM.
    if (!stock_.layout().has_huge_pages()) {
      if (Batch batch = take_urgent(); !batch.empty()) return Flight{batch, Priority::kUrgent};
    }
    if (auto chunks = stock_.take_keep()) return Flight{*chunks, Priority::kUrgent};
    if (Batch batch = take_urgent(); !batch.empty()) return Flight{batch, Priority::kUrgent};
  }
  if (!crew_.may_take_bulk(lane, now)) return {};

  Priority priority = stock_.frozen() ? Priority::kPostcopy : Priority::kPrecopy;
  if (Batch batch = take_bulk(); !batch.empty()) return Flight{batch, priority};
  return {};
}

// Only the pieces of huge pages wait for each other: a small page or a loan frees a vCPU by itself.
Batch Sender::take_urgent() {
  Batch batch;
  for (uint64_t room = kChunkBlocks; !batch.full();) {
    std::optional<Piece> piece = batch.empty() ? demand_.take() : demand_.take_more(room);
    if (!piece) break;
    batch.push_back(*piece);
    room -= std::popcount(piece->doubtful());
  }
  return batch;
}

Batch Sender::take_bulk() {
  Batch batch;
  for (uint64_t room = bulk_blocks(); room > 0 && !batch.full();) {
    std::optional<Piece> piece = bulk_order_.take({room, batch.empty()});
    if (!piece) break;
    batch.push_back(*piece);
    room -= std::popcount(piece->blocks);
  }
  return batch;
}

SourceStep Sender::launch(LaneId lane, Instant now) {
  LaneLoad& state = lanes_[lane.value];
  Flight& flight = *state.next;
  SourceStep frames = frames_of(flight);
  uint64_t bytes = link_bytes(frames);
  Channel channel = channel_of(flight.priority);
  if (channel == Channel::kBulk && now < share_.next_turn()) {
    flight.held = true;
    link_.withdraw(id_, lane);
    return Wait{share_.next_turn()};
  }
  std::expected<Slot, Wait> slot =
      link_.bid({id_, lane, flight.priority, bytes, share_.senders()}, now);
  flight.held = !slot;
  if (!slot) return slot.error();

  if (channel == Channel::kBulk) flight.place = share_.handle_sent(bytes, link_.rate(), now);
  sequence_ = flight.sequence;
  sent_bytes_ += bytes;
  bool long_page = false;
  if (const auto* batch = std::get_if<Batch>(&flight.cargo)) {
    for (const Piece& piece : *batch) {
      examined_bytes_ += bytes_of(piece.blocks);
      stock_.handle_sent(piece);
    }
    long_page = stock_.layout().page_bytes(batch->begin()->chunk) == kGiB;
  }
  flight.slot = *slot;
  // The faults of other hosts may be ahead of it. Sending it again would only add to them.
  flight.overdue = std::max(slot->ends, share_.clear_at()) + ack_timer_.timeout(link_.rate());
  if (channel == Channel::kBulk)
    link_.window().handle_sent(id_, *slot, bulk_round_trip(), flight.overdue);
  state.flights.push_back(flight);
  state.next.reset();

  Duration backlog = slot->ends - now;
  if (channel == Channel::kUrgent) {
    if (backlog < (long_page ? kLongPageBacklog : kUrgentBacklog) && has_urgent_work())
      crew_.call_for_help(crew_.urgent_carriers(now));
  } else if (backlog < kBulkBacklog && has_bulk_work(lane, now) && !crew_.bulk_yields(now)) {
    crew_.call_for_help(crew_.fit_lanes(Channel::kBulk, now));
  }
  return frames;
}

// The destination lets the later of two frames for a block win, so they are numbered as they leave.
SourceStep Sender::frames_of(Flight& flight) const {
  flight.first = flight.sequence = sequence_ + 1;
  if (const auto* chunks = std::get_if<ChunkRange>(&flight.cargo)) {
    return wire::Keep{flight.sequence, chunks->first, stock_.keep_masks(*chunks)};
  }
  if (const auto* part = std::get_if<UnsentState::Part>(&flight.cargo)) {
    return state_.frame_of(*part, flight.sequence);
  }
  const Batch& batch = std::get<Batch>(flight.cargo);
  flight.sequence = sequence_ + batch.size();
  ChunkFrames frames;
  for (const Piece& piece : batch) {
    Sequence sequence = flight.first + frames.size();
    frames.push_back({sequence, piece.chunk, piece.blocks, piece.changes.data, piece.changes.zeros,
                      piece.final, sequence != flight.sequence});
  }
  return frames;
}

void Sender::deliver(const Cargo& cargo) {
  if (const auto* batch = std::get_if<Batch>(&cargo)) {
    for (const Piece& piece : *batch) {
      stock_.handle_delivered(piece);
      demand_.handle_delivered(piece);
    }
  } else if (const auto* chunks = std::get_if<ChunkRange>(&cargo)) {
    stock_.handle_kept(*chunks);
  }
}

void Sender::release(Cargo& cargo) {
  if (const auto* batch = std::get_if<Batch>(&cargo)) {
    for (const Piece& piece : *batch) {
      stock_.release(piece);
      demand_.handle_released(piece);
    }
  } else if (const auto* chunks = std::get_if<ChunkRange>(&cargo)) {
    stock_.release_keep(*chunks);
  } else if (const auto* part = std::get_if<UnsentState::Part>(&cargo)) {
    state_.release(*part);
  }
  cargo = {};
  wakeups_.add(crew_.idle());
}

void Sender::release_lane(LaneId lane) {
  for (Flight& flight : lanes_[lane.value].flights) {
    link_.window().handle_lost(flight.slot);
    release(flight.cargo);
  }
  lanes_[lane.value].flights.clear();
}

void Sender::release_next(LaneId lane) {
  std::optional<Flight>& next = lanes_[lane.value].next;
  if (!next) return;
  release(next->cargo);
  next.reset();
  link_.withdraw(id_, lane);
  wakeups_.lanes.add(lane);
}

// Takes back what is waited for and held up. That includes the VM's state, if it went on a bulk
// lane only for want of an urgent one.
void Sender::rescue_overdue(Instant now) {
  for (LaneId lane : crew_.up()) {
    for (Flight& flight : lanes_[lane.value].flights) {
      if (flight.overdue > now) break;
      bool stray_state = std::holds_alternative<UnsentState::Part>(flight.cargo) &&
                         lane.channel() == Channel::kBulk &&
                         !crew_.fit_lanes(Channel::kUrgent, now).empty();
      auto is_wanted = [&](const Piece& piece) { return demand_.wants(piece); };
      if (stray_state || holds(flight.cargo, is_wanted)) release(flight.cargo);
    }
  }
}

bool Sender::has_urgent_work() const {
  bool has_more = stock_.has_keep() || demand_.wants_help();
  return state_.is_due() || (has_more && !crew_.is_crowded(Channel::kUrgent));
}

bool Sender::has_bulk_work(LaneId lane, Instant now) const {
  return stock_.can_sweep() && crew_.may_take_bulk(lane, now);
}

uint64_t Sender::bulk_blocks() const { return std::min(link_.bulk_blocks(), share_.most_blocks()); }

// From sending a frame of bulk to hearing of it.
Duration Sender::bulk_round_trip() const {
  Duration frame = link_.rate().time_for(bulk_blocks() * kBlockBytes);
  return kWindowSlack + frame + ack_timer_.usual();
}

}  // namespace pageferry
