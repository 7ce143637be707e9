#include "sim/incoming.h"

#include "sim/host.h"

namespace pageferry::sim {

Incoming::Incoming(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm)
    : Driver(host, guest, file, vmm, host.world().plan.settings), intake_(host.intake()) {
  intake_.join(record().attempt, record().peer.view(),
               {[this] { return core()->waiting_pages(); },
                [this](const wire::Rivals& news) { core()->handle_rivals(news); }});
  Stage stage = record().stage;
  if (stage != Stage::kPreparing && !has_ended(stage)) {
    start_lending();
    threads_->spawn(serve_faults());
  }
}

Incoming::~Incoming() {
  threads_.reset();
  intake_.leave(record().attempt);
}

void Incoming::adopt(std::unique_ptr<Socket> socket, const wire::Hello& hello) {
  std::optional<Lane>& lane = lanes_[hello.lane.value];
  if (!lane) threads_->spawn(run_lane(lane.emplace(Lane{hello.lane})));
  lane->successor = std::move(socket);
  lane->hello = hello;
  bells_[hello.lane.value].ring();
}

Coroutine<> Incoming::perform(Task task) {
  if (task == Task::kNone) co_return;
  if (task == Task::kPrepare) co_return co_await prepare();
  if (task == Task::kPlace) co_return co_await place_more();
  if (task == Task::kCleanUp) co_return co_await clean_up();

  std::optional<Result<>> result = co_await ask_vmm(task);
  if (result && task == Task::kLoad) core()->handle_loaded(*result, now());
  if (result && task == Task::kResume) core()->handle_resumed(*result, now());
}

Coroutine<> Incoming::prepare() {
  if (vmm_ == nullptr) {
    co_await threads_->sleep(world_.dice.spread(1us, 2ms));
    vmm_ = &host_.launch(guest_, Role::kDestination);
    vmm_->ring_on_exit(task_event_);
  }
  std::optional<Result<>> result = co_await ask_vmm(Task::kPrepare);
  if (!result) co_return;
  if (*result) {
    start_lending();
    remember();
    co_await threads_->sleep(world_.dice.spread(1us, 2ms));
    threads_->spawn(serve_faults());
  }
  core()->handle_prepared(*result, now());
}

Coroutine<> Incoming::clean_up() {
  bool arrived = record().stage == Stage::kCompleted;
  world_.timeline.require(summary().placed_twice == 0, "placed once", "the core counts a second");
  serving_faults_ = false;
  if (arrived) vmm_->release();
  co_await threads_->yield();
  remember();
  co_await threads_->yield();
  if (arrived) vmm_->end(PAGEFERRY_ARRIVED);
  co_await threads_->yield();
  core()->handle_wound_up();
  if (arrived || vmm_ == nullptr) co_return;

  co_await threads_->yield();
  vmm_->end(PAGEFERRY_DISCARDED);
}

Coroutine<> Incoming::serve_faults() {
  vmm_->wake_all(fault_bell_);
  while (serving_faults_) {
    std::optional<PageIndex> page = vmm_->read_fault();
    co_await (page ? threads_->yield() : threads_->wait(fault_bell_));
    if (!page) continue;
    note_work();
    bool sealed = false;
    size_t before = 0, after = 0;
    {
      Access access = core();
      before = access->waiting_pages();
      sealed = access->handle_fault(*page, now());
      after = access->waiting_pages();
    }
    PageRange pages{*page, *page + 1};
    if (sealed) co_await place(pages);
    if (after > before)
      intake_.handle_fault(record().attempt, guest_.layout().footprint(*page).bytes(), now());
  }
}

Coroutine<> Incoming::place(PageRange pages) {
  co_await threads_->yield();
  bool mapped = vmm_->place(pages);
  co_await threads_->yield();
  core()->handle_placed(pages, mapped, now());
}

Coroutine<> Incoming::place_more() {
  std::vector<PageRange> runs;
  core()->take_unplaced(runs);
  for (PageRange pages : runs) co_await place(pages);
}

Coroutine<> Incoming::run_lane(Lane& lane) {
  for (;;) {
    while (!lane.successor) co_await threads_->wait(bells_[lane.id.value]);
    std::unique_ptr<Socket> socket = std::move(lane.successor);
    socket->watch(bells_[lane.id.value]);
    note_work();
    bool greeted = core(lane.id)->handle_hello(lane.hello, now()).has_value();
    if (greeted) co_await serve(lane, *socket);
    lane.frame = nullptr;
    co_await threads_->yield();
    world_.timeline.trace("  VM {} destination lane {} is down", guest_.number(), lane.id.value);
    core(lane.id)->handle_lane_down(lane.id, now());
  }
}

Coroutine<> Incoming::serve(Lane& lane, Socket& socket) {
  const Instant greeted = socket.last_heard();
  for (Input input = Input::kMore; input != Input::kBad && !lane.successor;) {
    co_await threads_->yield();
    DestinationStep step = poll_lane(lane.id);
    for (; std::holds_alternative<wire::Frame>(step); step = poll_lane(lane.id)) {
      co_await threads_->yield();
      note_work();
      wire::Frame& frame = std::get<wire::Frame>(step);
      if (auto* ack = std::get_if<wire::Ack>(&frame))
        ack->rivals = intake_.rivals(record().attempt, now());
      socket.send(frame);
    }
    if (std::holds_alternative<HangUp>(step)) break;
    if (input == Input::kDry) {
      Instant until = std::get<Wait>(step).until;
      const Settings& settings = world_.plan.settings;
      Duration patience =
          socket.last_heard() > greeted ? settings.patience() : 4 * settings.silence;
      bool heard = co_await wait(socket, lane.id, until, patience);
      if (!heard) break;
    }
    input = co_await receive(lane, socket);
  }
}

// Reads up to the end of one frame.
Coroutine<Incoming::Input> Incoming::receive(Lane& lane, Socket& socket) {
  if (lane.frame == nullptr) {
    lane.frame = socket.read_frame();
    if (lane.frame == nullptr) co_return socket.broken() ? Input::kBad : Input::kDry;
    trace(lane.id, "begins", *lane.frame);
    note_work();
    if (!core(lane.id)->begin_frame(lane.id, *lane.frame, now(), socket.unread_for()))
      co_return Input::kBad;
    const auto* chunk = std::get_if<wire::Chunk>(lane.frame);
    lane.unread = chunk != nullptr ? chunk->data : 0;
    lane.payload_read = wire::payload_bytes(*lane.frame) == 0;
    lane.damaged = false;
    co_await threads_->yield();
  }

  const auto* chunk = std::get_if<wire::Chunk>(lane.frame);
  if (chunk != nullptr && (chunk->data | chunk->zeros) != 0) {
    co_await read_chunk(lane, socket, *chunk);
  } else if (!lane.payload_read) {
    std::optional<Segment> state = socket.read();
    lane.payload_read = state.has_value();
    lane.damaged = state && state->damaged;
  }
  if (!lane.payload_read) co_return socket.broken() ? Input::kBad : Input::kDry;
  if (lane.damaged) co_return Input::kBad;
  co_return co_await finish(lane);
}

Coroutine<> Incoming::read_chunk(Lane& lane, Socket& socket, wire::Chunk chunk) {
  std::optional<BlockMask> writable;
  while (!(writable = core(lane.id)->begin_write(lane.id))) co_await threads_->sleep(10us);
  co_await threads_->yield();

  while (!lane.payload_read) {
    std::optional<Segment> segment = socket.read();
    if (!segment) break;
    write_blocks(lane, chunk.chunk, *segment, *writable);
  }
  for (BlockMask left = lane.payload_read ? chunk.zeros & *writable : 0; left != 0;
       left &= left - 1) {
    vmm_->write(chunk.chunk, std::countr_zero(left), kZeros);
  }
  co_await threads_->yield();
  core(lane.id)->end_write(lane.id);
}

void Incoming::write_blocks(Lane& lane, ChunkIndex chunk, const Segment& segment,
                            BlockMask writable) {
  auto write_next = [&](Content content) {
    unsigned block = std::countr_zero(lane.unread);
    if ((writable >> block & 1) != 0) vmm_->write(chunk, block, content);
  };
  for (Content content : segment.blocks) {
    write_next(segment.damaged ? kGarbage : content);
    lane.unread &= lane.unread - 1;
  }
  // Segments end in the middle of a block.
  if (lane.unread != 0) write_next(kGarbage);
  lane.damaged |= segment.damaged;
  lane.payload_read = segment.ends_payload;
}

Coroutine<Incoming::Input> Incoming::finish(Lane& lane) {
  const wire::Frame& frame = *std::exchange(lane.frame, nullptr);
  co_await threads_->yield();
  std::vector<PageRange> sealed;
  if (!core(lane.id)->finish_frame(lane.id, frame, sealed, now())) co_return Input::kBad;
  intake_.handle_data(record().attempt, lane.id.channel(), wire::payload_bytes(frame), now());
  for (PageRange pages : sealed) vmm_->note_sealed(pages);
  if (const auto* bitmap = std::get_if<wire::CleanBitmap>(&frame);
      bitmap != nullptr && vmm_ != nullptr)
    vmm_->note_kept(guest_.layout().pages({bitmap->first, bitmap->first + bitmap->masks.size()}),
                    ledger_);
  for (PageRange pages : sealed) co_await place(pages);
  if (record().lend_pages != 0) co_await lend();
  co_return Input::kMore;
}

}  // namespace pageferry::sim
