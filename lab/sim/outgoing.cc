#include "sim/outgoing.h"

#include "sim/host.h"

namespace pageferry::sim {
namespace {

Settings settings_for(const Plan& plan, const Guest& guest) {
  Settings settings = plan.settings;
  if (guest.plan().untracked_writes) settings.max_blackout = {};
  return settings;
}

}  // namespace

Outgoing::Outgoing(Host& host, LinkScheduler& link, const LedgerFile& file, Vmm& vmm)
    : Driver(host, vmm.guest(), file, &vmm, link, settings_for(host.world().plan, vmm.guest())),
      requested_(guest_.layout().chunk_limit().value) {
  for (auto [channel, count] : {std::pair(Channel::kUrgent, world_.plan.urgent_lanes),
                                {Channel::kBulk, world_.plan.bulk_lanes}}) {
    for (unsigned index = 0; index < count; ++index) {
      LaneId id = LaneId::of(channel, index);
      Reconnector reconnector(reconnector_, id, world_.plan.settings,
                              record().attempt == AttemptId{}, now());
      threads_->spawn(run_lane(lanes_.emplace_back(Lane{id, reconnector})));
    }
  }
}

Outgoing::~Outgoing() {
  threads_.reset();
  for (Lane& lane : lanes_) set_missing(lane, false);
}

Coroutine<> Outgoing::perform(Task task) {
  if (task == Task::kNone) co_return;
  if (task == Task::kScan) co_return co_await scan();
  if (task == Task::kCleanUp) co_return co_await clean_up();

  std::optional<Result<>> result = co_await ask_vmm(task);
  if (!result) co_return;
  uint64_t state_bytes = guest_.plan().state_bytes;
  if (task == Task::kPrepare) core()->handle_prepared(*result, now());
  if (task == Task::kResume) core()->handle_resumed(*result);
  if (task != Task::kPause) co_return;
  core()->handle_paused(*result ? Result<uint64_t>(state_bytes) : std::unexpected(result->error()),
                        now());
}

Coroutine<> Outgoing::scan() {
  std::optional<Scan> scan = core()->next_scan();
  if (!scan) co_return;
  co_await threads_->sleep(world_.dice.spread(1us, 200us));
  Result<std::vector<Extent>> found;
  if (!scan->last) {
    found = vmm_->protect(scan->chunks);
  } else if (!guest_.plan().untracked_writes) {
    found = vmm_->unwritten(scan->chunks);
  }
  co_await threads_->sleep(world_.dice.spread(1us, 200us));

  Result<Findings> result = Findings(*scan);
  if (!scan->last) result->mark(guest_.layout(), guest_.layout().extent(scan->chunks), false);
  for (Extent extent : found.value_or(std::vector<Extent>())) {
    result->mark(guest_.layout(), extent, !scan->last);
  }
  if (!found) result = std::unexpected(found.error());
  note_work();
  core()->handle_scanned(*scan, result, now());
}

Coroutine<> Outgoing::clean_up() {
  Stage ending = record().stage;
  bool stays = stays_at_source(ending);
  if (stays) vmm_->stop_tracking();
  co_await threads_->yield();
  vmm_->end(stays                         ? PAGEFERRY_STAYED
            : ending == Stage::kCompleted ? PAGEFERRY_MOVED
                                          : PAGEFERRY_DISCARDED);
  co_await threads_->yield();
  core()->handle_wound_up();
}

Coroutine<> Outgoing::run_lane(Lane& lane) {
  set_missing(lane, true);
  while (!std::holds_alternative<HangUp>(poll_lane(lane.id))) {
    Reconnector::Need need = core(lane.id)->need_for(lane.id);
    if (lane.reconnector.take_turn(need, now())) co_await call(lane);
    co_await threads_->wait(bells_[lane.id.value], when(now() + lane.reconnector.pause(now())));
  }
  set_missing(lane, false);
}

Coroutine<> Outgoing::call(Lane& lane) {
  co_await connect_and_serve(lane);
  world_.timeline.trace("  VM {} source lane {} is down", guest_.number(), lane.id.value);
  set_missing(lane, !has_ended(record().stage));
  note_work();
  co_await threads_->yield();
  core(lane.id)->handle_lane_down(lane.id, Error{}, now());
  lane.reconnector.handle_down(now());
}

Coroutine<> Outgoing::connect_and_serve(Lane& lane) {
  std::unique_ptr<Socket> socket = host_.connect(guest_.plan().host, lane.id.channel());
  socket->watch(bells_[lane.id.value]);
  socket->send_handshake();
  while (!socket->read()) {
    if (socket->broken()) co_return;
    bool heard = co_await wait(*socket, lane.id, lane.reconnector.next_look(now()),
                               lane.reconnector.patience(now()));
    if (!heard) co_return;
  }
  wire::Frame hello = core(lane.id)->hello(lane.id, "vm", now());
  co_await threads_->yield();
  send(lane, *socket, hello);
  co_await serve(lane, *socket);
}

Coroutine<> Outgoing::serve(Lane& lane, Socket& socket) {
  for (bool sound = true; sound;) {
    if (socket.has_news()) sound = co_await receive(lane, socket);
    if (!sound) break;
    SourceStep step = socket.is_full() ? Wait{} : poll_lane(lane.id);

    if (const auto* idle = std::get_if<Wait>(&step)) {
      sound =
          co_await wait(socket, lane.id, std::min(idle->until, lane.reconnector.next_look(now())),
                        lane.reconnector.patience(now()));
    } else if (const auto* batch = std::get_if<Batch>(&step)) {
      co_await diff(lane, *batch);
    } else if (const auto* frames = std::get_if<ChunkFrames>(&step)) {
      if (!world_.plan.punctual) co_await threads_->yield();
      for (const wire::Chunk& chunk : *frames) send(lane, socket, chunk);
      co_await threads_->yield();
    } else if (const auto* frame = std::get_if<wire::Frame>(&step)) {
      // A punctual thread sends at the very time that it was given.
      if (!world_.plan.punctual) co_await threads_->yield();
      send(lane, socket, *frame);
      co_await threads_->yield();
    } else {
      co_return;
    }
  }
}

Coroutine<bool> Outgoing::receive(Lane& lane, Socket& socket) {
  while (const wire::Frame* frame = socket.read_frame()) {
    trace(lane.id, "gets", *frame);
    note_work();
    Result<> taken = core(lane.id)->handle_frame(lane.id, *frame, now());
    if (!taken) {
      world_.timeline.trace("  refused: {}", taken.error().message);
      co_return false;
    }
    if (const auto* request = std::get_if<wire::Request>(frame)) note_requested(request->page);
    if (const auto* borrow = std::get_if<wire::Borrow>(frame))
      requested_[borrow->chunk.value] |= borrow->blocks;
    lane.reconnector.handle_frame(now());
    set_missing(lane, false);
    co_await threads_->yield();
  }
  co_return !socket.broken();
}

// As agent/migration/differ.cc, with each content for its own fingerprint.
Coroutine<> Outgoing::diff(Lane& lane, Batch batch) {
  co_await threads_->sleep(world_.dice.up_to(10us));
  lane.copy.clear();
  for (Piece& piece : batch) {
    std::span fingerprints = ledger_.fingerprints(piece.chunk);
    for (BlockMask left = piece.doubtful(); left != 0; left &= left - 1) {
      unsigned index = std::countr_zero(left);
      BlockMask bit = BlockMask{1} << index;
      Content content = vmm_->memory()[piece.chunk.value * kChunkBlocks + index];
      if ((piece.comparable & bit) != 0 && fingerprints[index] == Fingerprint{content, 1}) continue;
      if (!piece.final) fingerprints[index] = {content, 1};
      if (!piece.final && content != kZeros) lane.copy.push_back(content);
      (content == kZeros ? piece.changes.zeros : piece.changes.data) |= bit;
    }
  }
  co_await threads_->yield();
  note_work();
  core(lane.id)->handle_diffed(lane.id, batch);
}

void Outgoing::send(Lane& lane, Socket& socket, const wire::Frame& frame) {
  trace(lane.id, "sends", frame);
  note_work();
  std::array<Content, kChunkBlocks> payload;
  size_t count = 0;
  bool bulk = false;
  if (const auto* chunk = std::get_if<wire::Chunk>(&frame)) {
    const Content* memory = &vmm_->memory()[chunk->chunk.value * kChunkBlocks];
    for (BlockMask left = chunk->data; left != 0; left &= left - 1) {
      payload[count++] = chunk->final ? memory[std::countr_zero(left)] : lane.copy.front();
      if (!chunk->final) lane.copy.pop_front();
    }
    // Urgent data takes a bulk lane when no urgent one is fit.
    bulk = lane.id.channel() == Channel::kBulk &&
           (chunk->blocks & ~requested_[chunk->chunk.value]) != 0;
    world_.pace.handle_payload(!bulk, bytes_of(chunk->blocks));
  } else if (std::holds_alternative<wire::StatePart>(frame)) {
    world_.pace.handle_payload(true, wire::payload_bytes(frame));
  }
  socket.send(frame, std::span(payload).first(count), bulk);
}

void Outgoing::note_requested(PageIndex page) {
  auto [chunks, mask] = guest_.layout().footprint(page);
  if ((requested_[chunks.first.value] & mask) == mask) return;
  for (ChunkIndex chunk = chunks.first; chunk < chunks.limit; ++chunk)
    requested_[chunk.value] |= mask;
}

void Outgoing::set_missing(Lane& lane, bool missing) {
  if (std::exchange(lane.missing, missing) == missing) return;
  world_.pace.count_missing_lanes(missing ? 1 : -1);
}

}  // namespace pageferry::sim
