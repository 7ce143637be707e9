#include "agent/migration/send_lane.h"

#include "agent/migration/dial.h"
#include "agent/observing/status.h"
#include "daemon/log.h"

namespace pageferry {

SendLane::SendLane(Context& context, LaneId lane)
    : context_(context),
      core_(context.core),
      lane_(lane),
      reconnector_(context.reconnector, lane, context.host.settings(),
                   context.record.attempt == AttemptId{}, now()),
      differ_(context.record.key) {}

void SendLane::run() {
  make_punctual(fmt::format("send-{}", lane_.value), context_.host.realtime());
  while (!core_.stopped() && !std::holds_alternative<HangUp>(core_.poll_lane(lane_))) {
    Reconnector::Need need = core_.lock()->need_for(lane_);
    if (reconnector_.take_turn(need, now())) call();
    core_.bell(lane_).wait(now() + reconnector_.pause(now()));
  }
}

void SendLane::call() {
  Result<> served = connect_and_serve();
  vm_.reset();
  Error why = served ? Error{} : served.error();
  core_.lock(lane_)->handle_lane_down(lane_, why, now());
  if (reconnector_.handle_down(now()) && !served) {
    log::info(
        "lane down",
        {{"id", to_string(context_.record.id)}, {"lane", lane_.value}, {"error", why.message}});
  }
}

Result<> SendLane::connect_and_serve() {
  Connection connection = PF_TRY(connect());
  vm_ = context_.vm.load();
  wire::Hello hello = core_.lock(lane_)->hello(lane_, context_.vm_name, now());
  if (vm_) hello.hole_bytes = vm_->memory().hole_bytes();
  PF_TRY(connection.send(hello));
  return serve(connection);
}

Result<Connection> SendLane::connect() {
  const Record& record = context_.record;
  if (!endpoint_) endpoint_ = PF_TRY(locate_destination(record, lane_.channel()));
  Connection connection =
      PF_TRY(dial_destination(context_.host, record, lane_.channel(), *endpoint_));
  while (!PF_TRY(connection.stream().handshake())) {
    if (core_.stopped()) return fail("stopped");
    PF_TRY(sleep(connection, kNever));
  }
  return connection;
}

Result<> SendLane::serve(Connection& connection) {
  for (Breaks breaks; !core_.stopped(); breaks.take_if_due()) {
    PF_TRY(receive(connection));
    SourceStep step = PF_TRY(connection.flush()) ? core_.poll_lane(lane_) : Wait{};

    if (const auto* wait = std::get_if<Wait>(&step)) {
      PF_TRY(sleep(connection, wait->until));
      breaks.note_rest();
    } else if (auto* batch = std::get_if<Batch>(&step)) {
      PF_TRY(diff(*batch));
    } else if (const auto* frames = std::get_if<ChunkFrames>(&step)) {
      PF_TRY(send(connection, *frames));
    } else if (auto* frame = std::get_if<wire::Frame>(&step)) {
      auto notes = context_.notes.attach_to(*frame);
      PF_TRY(send(connection, *frame));
    } else {
      break;
    }
  }
  return {};
}

Result<> SendLane::sleep(Connection& connection, Instant until) {
  Instant time = now();
  until = std::min(until, reconnector_.next_look(time));
  return connection.wait(core_.bell(lane_), until, reconnector_.patience(time));
}

Result<> SendLane::receive(Connection& connection) {
  while (const wire::Frame* frame = PF_TRY(connection.receive())) {
    context_.notes.take_from(*frame);
    PF_TRY(core_.lock(lane_)->handle_frame(lane_, *frame, now()));
    reconnector_.handle_frame(now());
    if (core_.stopped()) break;
  }
  return {};
}

Result<> SendLane::diff(Batch& batch) {
  differ_.begin_batch();
  used_mapping_ = false;
  for (Piece& piece : batch) piece.changes = PF_TRY(diff(piece));
  PF_TRY(check_reading());
  core_.lock(lane_)->handle_diffed(lane_, batch);
  return {};
}

// The mapping breaks if the file shrinks, but also at a punched hole that the kernel has no page to
// fill with. Reading the file is slower, but fills no hole, and fails only in the first case.
Result<Changes> SendLane::diff(const Piece& piece) {
  const GuestMemory& memory = vm_->memory();
  Extent chunk = context_.ledger.layout().extent(ChunkRange{piece.chunk, piece.chunk + 1});
  std::span fingerprints = context_.ledger.fingerprints(piece.chunk);
  if (!memory.has_small_pages(chunk.region) && memory.intact()) {
    used_mapping_ = true;
    return differ_.diff(piece, memory.at(chunk.region, chunk.offset), fingerprints);
  }

  std::span space = differ_.space();
  PF_CHECK(bytes_of(piece.doubtful()) <= space.size());
  for (BlockRun run : BlockRuns(piece.doubtful())) {
    Result<> read =
        memory.peek(chunk.region, chunk.offset + run.offset(), space.first(run.bytes()));
    if (!read && read.error().kind == Error::Kind::kInvalid) {
      core_.lock(lane_)->handle_memory_lost(now());
    }
    PF_TRY(read);
    space = space.subspan(run.bytes());
  }
  return differ_.diff_copy(piece, fingerprints);
}

// A mapping that has broken reads as zeros, which must not pass for the guest's.
Result<> SendLane::check_reading() const {
  if (!used_mapping_ || vm_->memory().intact()) return {};
  return fail("the mapping of the VM's memory broke while it was read");
}

Result<> SendLane::send(Connection& connection, const ChunkFrames& frames) {
  for (const wire::Chunk& chunk : frames) {
    PF_TRY(connection.send(chunk));
    for (size_t left = std::popcount(chunk.data); left > 0;) {
      std::span data = differ_.take_data(left);
      PF_TRY(connection.send_payload(data));
      left -= data.size() / kBlockBytes;
    }
    if (chunk.data != 0) PF_TRY(connection.end_payload());
    PF_TRY(check_reading());
  }
  PF_TRY(connection.flush());
  return {};
}

Result<> SendLane::send(Connection& connection, const wire::Frame& frame) {
  PF_TRY(connection.send(frame));
  if (uint64_t bytes = wire::payload_bytes(frame); bytes > 0) {
    std::span state =
        std::span(context_.state).subspan(std::get<wire::StatePart>(frame).offset, bytes);
    PF_TRY(connection.send_payload(state));
    PF_TRY(connection.end_payload());
  }
  PF_TRY(connection.flush());
  return {};
}

}  // namespace pageferry
