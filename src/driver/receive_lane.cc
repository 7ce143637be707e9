#include "driver/receive_lane.h"

#include "driver/breaks.h"

namespace pageferry::driver {
namespace {

// A lane that has fallen behind in postcopy must keep its priority, or it waits for a core behind
// the very vCPUs that wait for it. A block is settled only once, so a flood gains little by this.
constexpr Duration kExcusedPerBlock = 20us;

}  // namespace

void ReceiveLane::Context::place(PageRange pages) const {
  Extent extent = layout.extent(pages);
  // If this fails, the pages stay sealed. Their vCPUs go on when trapping ends, at the latest.
  Result<uint64_t> mapped = vm->place(extent);
  core.lock()->handle_placed(pages, mapped == extent.bytes, environment.runtime().now());
}

void ReceiveLane::adopt(Greeted greeted) {
  ScopedLock lock(mutex_);
  successor_ = std::move(greeted);
  has_successor_ = true;
  core_.event(lane_).notify();
}

std::optional<Greeted> ReceiveLane::take_successor() {
  ScopedLock lock(mutex_);
  has_successor_ = false;
  return std::exchange(successor_, {});
}

void ReceiveLane::run() {
  runtime_.make_punctual(fmt::format("receive-{}", lane_.value));
  while (!core_.stopped()) {
    std::optional<Greeted> greeted = take_successor();
    if (!greeted) {
      core_.event(lane_).wait(kNever);
      continue;
    }
    Result<> served = core_.lock(lane_)->handle_hello(greeted->hello, now());
    if (served) served = serve(*greeted->connection);
    frame_ = nullptr;
    state_ = std::vector<std::byte>();
    core_.lock(lane_)->handle_lane_down(lane_, now());
    if (served) continue;
    context_.environment.log(Environment::Severity::kDebug, "lane down", served.error().message,
                             lane_);
  }
}

Result<> ReceiveLane::serve(Connection& connection) {
  const int frames_per_ack = context_.placement->frames_per_ack(lane_.channel());
  const Settings& settings = context_.host.options.settings;
  const uint64_t greeting_bytes = connection.bytes_received();
  bool more = true;
  for (Breaks breaks(runtime_); !core_.stopped() && !has_successor_; breaks.take_if_due()) {
    // A peer that does not read is sent nothing more.
    DestinationStep step = PF_TRY(connection.flush()) ? core_.poll_lane(lane_) : Wait{};
    for (; std::holds_alternative<wire::Frame>(step); step = core_.poll_lane(lane_)) {
      PF_TRY(send(connection, std::get<wire::Frame>(step)));
    }
    if (std::holds_alternative<HangUp>(step)) {
      connection.close(settings.patience());
      break;
    }
    PF_TRY(connection.flush());
    // The source says nothing more until it has our answer, which takes a round trip.
    bool has_spoken = connection.bytes_received() > greeting_bytes;
    Duration patience = has_spoken ? settings.patience() : 4 * settings.silence;
    if (!more) {
      PF_TRY(connection.wait(core_.event(lane_), std::get<Wait>(step).until, patience));
      breaks.note_rest();
    }
    more = PF_TRY(receive(connection));
    for (int i = 1; more && i < frames_per_ack; ++i) more = PF_TRY(receive(connection));
  }
  return {};
}

Result<> ReceiveLane::send(Connection& connection, wire::Frame& frame) {
  if (auto* ack = std::get_if<wire::Ack>(&frame)) {
    ack->rivals = context_.host.with_intake(
        [&](Intake& intake) { return intake.rivals(context_.attempt, now()); });
  }
  return connection.send(frame);
}

// Reads up to the end of one frame. Returns false if it has run out of input.
Result<bool> ReceiveLane::receive(Connection& connection) {
  if (frame_ == nullptr) {
    const wire::Frame* frame = PF_TRY(connection.receive());
    if (frame == nullptr) return false;
    PF_TRY(begin(*frame, connection.arrived_by()));
  }
  if (!payload_read_) {
    const auto* chunk = std::get_if<wire::Chunk>(frame_);
    payload_read_ =
        PF_TRY(chunk != nullptr ? read_chunk(connection, *chunk) : read_state(connection));
    if (!payload_read_) return false;
  }
  if (wire::payload_bytes(*frame_) > 0 && !PF_TRY(connection.check_payload())) return false;
  connection.excuse(kExcusedPerBlock * PF_TRY(finish()));
  return true;
}

Result<> ReceiveLane::begin(const wire::Frame& frame, Instant arrival) {
  Instant time = now();
  PF_TRY(core_.lock(lane_)->begin_frame(lane_, frame, time, time - arrival));
  const auto* chunk = std::get_if<wire::Chunk>(&frame);
  frame_ = &frame;
  unallocated_ = unread_ = chunk != nullptr ? chunk->data : 0;
  filled_ = 0;
  payload_read_ =
      chunk != nullptr ? (chunk->data | chunk->zeros) == 0 : wire::payload_bytes(frame) == 0;
  return {};
}

Result<bool> ReceiveLane::read_chunk(Connection& connection, const wire::Chunk& chunk) {
  std::optional<BlockMask> writable;
  while (!(writable = core_.lock(lane_)->begin_write(lane_))) runtime_.sleep(10us);

  Result<bool> done =
      *writable != 0 ? write_chunk(connection, chunk, *writable) : read_blocks(connection, {}, 0);

  auto core = core_.lock(lane_);
  core->end_write(lane_);
  if (*writable != 0 && !context_.vm->intact()) core->handle_memory_lost(now());
  return done;
}

Result<bool> ReceiveLane::write_chunk(Connection& connection, const wire::Chunk& chunk,
                                      BlockMask writable) {
  ArrivingVm& vm = *context_.vm;
  auto [region, offset, bytes] = context_.layout.extent(ChunkRange{chunk.chunk, chunk.chunk + 1});
  if (BlockMask blocks = std::exchange(unallocated_, 0) & writable;
      blocks != 0 && context_.layout.page_bytes(chunk.chunk) == kBlockBytes) {
    Result<> had;
    for (BlockRun run : BlockRuns(blocks)) {
      if (had) had = vm.allocate({region, offset + run.offset(), run.bytes()});
    }
    core_.lock(lane_)->handle_allocated(had, now());
    PF_TRY(had);
  }
  if (!PF_TRY(read_blocks(connection, vm.memory({region, offset, bytes}), writable))) return false;
  for (BlockRun run : BlockRuns(chunk.zeros & writable)) {
    vm.zero({region, offset + run.offset(), run.bytes()});
  }
  return true;
}

// Reads what has arrived of a chunk, and drops the blocks that this lane may not write.
Result<bool> ReceiveLane::read_blocks(Connection& connection, std::span<std::byte> memory,
                                      BlockMask writable) {
  std::array<std::byte, kBlockBytes> dropped;
  while (unread_ != 0) {
    bool keep = (unread_ & -unread_ & writable) != 0;
    BlockRun run = first_run(keep ? unread_ & writable : unread_);
    std::span into = keep ? memory.subspan(run.offset(), run.bytes()) : std::span(dropped);
    size_t count = PF_TRY(connection.read_payload(into.subspan(filled_)));
    if (count == 0) return false;

    filled_ += count;
    run.count = filled_ / kBlockBytes;
    unread_ &= ~run.mask();
    filled_ %= kBlockBytes;
  }
  return true;
}

// A part is kept apart until it has been checked, since another lane may bring it too.
Result<bool> ReceiveLane::read_state(Connection& connection) {
  state_.resize(wire::payload_bytes(*frame_));
  while (filled_ < state_.size()) {
    size_t count = PF_TRY(connection.read_payload(std::span(state_).subspan(filled_)));
    if (count == 0) return false;
    filled_ += count;
  }
  return true;
}

void ReceiveLane::store_state() {
  const auto* part = std::get_if<wire::StatePart>(frame_);
  if (part != nullptr && core_.lock(lane_)->wants_state()) {
    context_.state.with([&](std::vector<std::byte>& state) {
      state.resize(part->state_bytes);
      std::ranges::copy(state_, std::span(state).subspan(part->offset).begin());
    });
  }
  state_ = std::vector<std::byte>();
}

// Returns how many blocks the frame has settled.
Result<int64_t> ReceiveLane::finish() {
  store_state();
  const wire::Frame& frame = *std::exchange(frame_, nullptr);
  uint64_t settled_bytes = 0;
  {
    auto core = core_.lock(lane_);
    uint64_t missing = core->missing_bytes();
    PF_TRY(core->finish_frame(lane_, frame, sealed_, now()));
    settled_bytes = missing - core->missing_bytes();
  }
  context_.host.with_intake([&](Intake& intake) {
    intake.handle_data(context_.attempt, lane_.channel(), wire::payload_bytes(frame), now());
  });
  for (PageRange pages : sealed_) context_.place(pages);
  context_.placement->handle_frame();
  return settled_bytes / kBlockBytes;
}

}  // namespace pageferry::driver
