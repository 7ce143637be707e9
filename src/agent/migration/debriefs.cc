#include "agent/migration/debriefs.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <functional>

#include "agent/migration/dial.h"
#include "agent/observing/notes.h"
#include "agent/observing/status.h"
#include "daemon/log.h"
#include "daemon/printable.h"

namespace pageferry {
namespace {

// How long the peer may take to call or to answer. It first has to sync its disk and free a VM.
constexpr Duration kPatience = 10s;
// The source of a move that has completed first audits it, and gets a second for this much memory.
constexpr uint64_t kAuditedInASecond = kGiB;
// An audit that is short of cores may take far longer.
constexpr Duration kLongestAudit = 1h;
// Enough for the largest trace over a round trip of 150 ms.
constexpr Duration kLongestCall = 1min;
// Each has a thread, and a peer that ends one migration after another must not pile them up.
constexpr size_t kMaxHeld = 2 * kMaxMigrations;

// An honest peer sends at most half of each.
constexpr size_t kMaxFactsBytes = 32 * kKiB;
constexpr size_t kMaxTraceBytes = 1792 * kKiB;
constexpr size_t kMaxTraceEntries = 40'000;

// One end of the call. The two take turns to send a part, so the link's queue never holds more than
// one ahead of another VM's fault. The destination begins.
class Call {
 public:
  // What a source, which speaks last, adds to its own once it has all of the destination's.
  using Postscript = std::function<std::string(const std::string& theirs)>;

  Call(std::unique_ptr<Connection> connection, const EventFd& stop)
      : connection_(std::move(connection)), stop_(stop) {}

  Result<> greet(const wire::Hello& hello) {
    while (!PF_TRY(connection_->handshake())) PF_TRY(wait());
    is_source_ = true;
    return connection_->send(hello);
  }

  // Sends all of `ours`, and returns what the peer has sent in exchange.
  Result<std::string> swap(std::string ours, size_t most_bytes, Postscript postscript = {}) {
    size_t sent = 0;
    auto send_part = [&] {
      std::string_view part = std::string_view(ours).substr(sent, wire::Debrief::kPartBytes);
      sent += part.size();
      wire::Debrief own{.part = part};
      own.more = sent < ours.size();
      return connection_->send(own);
    };
    std::string theirs;
    for (bool has_all = false; !has_all || sent < ours.size();) {
      if (!is_source_) PF_TRY(send_part());
      wire::Debrief heard = PF_TRY(receive());
      theirs += heard.part;
      has_all = !heard.more;
      if (theirs.size() > most_bytes) return fail("it sent over {}", format_size(most_bytes));
      if (!is_source_) continue;
      if (has_all && postscript) ours += std::exchange(postscript, {})(theirs);
      PF_TRY(send_part());
    }
    PF_TRY(connection_->flush());
    return theirs;
  }

  // Hanging up drops what is under way, so the side that has spoken last leaves it to the other.
  void finish() {
    if (is_source_) std::ignore = receive();
  }

 private:
  Result<wire::Debrief> receive() {
    for (;;) {
      PF_TRY(connection_->flush());
      if (const wire::Frame* frame = PF_TRY(connection_->receive())) {
        heard_ = now();
        if (const auto* debrief = std::get_if<wire::Debrief>(frame)) return *debrief;
        const auto* reject = std::get_if<wire::Reject>(frame);
        return fail("{}", reject != nullptr ? reject->reason.view() : "it spoke of other things");
      }
      PF_TRY(wait());
    }
  }

  Result<> wait() {
    Instant until = std::min(heard_ + kPatience, deadline_);
    if (now() >= until) return fail("it did not answer in time");
    pollfd events[] = {{stop_.fd(), POLLIN}, connection_->stream().poll_request()};
    wait_for(events, until);
    return events[0].revents != 0 ? fail("this host's agent was stopped") : Result<>();
  }

  const std::unique_ptr<Connection> connection_;
  const EventFd& stop_;
  bool is_source_ = false;
  Instant heard_ = now();
  const Instant deadline_ = heard_ + kLongestCall;
};

// An agent that knows of no debriefs takes it for a dry run, which changes nothing. Nobody looks at
// the regions.
wire::Hello hello_for(const Debriefs::Half& own) {
  return {.id = own.record.id,
          .attempt = own.record.attempt,
          .vm = std::string_view(own.vm),
          .shapes = {{kBlockBytes, kBlockBytes}},
          .purpose = wire::Purpose::kDebrief};
}

Result<std::unique_ptr<Connection>> dial(const Host& host, const Record& record) {
  Endpoint endpoint = PF_TRY(locate_destination(host, record, Channel::kBulk));
  return std::make_unique<Connection>(
      PF_TRY(dial_destination(host, record, Channel::kBulk, endpoint)));
}

// An empty event takes two bytes on the wire and over a hundred in memory, so they are counted
// before they are parsed.
Result<v1::Trace> parse_trace(const std::string& bytes) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  size_t entries = 0;
  while (uint32_t tag = input.ReadTag()) {
    if (!google::protobuf::internal::WireFormatLite::SkipField(&input, tag)) break;
    if (++entries > kMaxTraceEntries) return fail("its trace has too many events");
  }
  v1::Trace trace;
  if (!trace.ParseFromString(bytes)) return fail("its trace is malformed");
  trace.DiscardUnknownFields();
  for (std::string& name : *trace.mutable_threads())
    name = printable(name.substr(0, kMaxNameBytes));
  return trace;
}

// Replaces the half of `facts` that is `role`'s, if `from` has it.
void copy_half(Role role, const v1::Facts& from, v1::Facts& facts) {
  if (role == Role::kSource && from.has_source()) *facts.mutable_source() = from.source();
  if (role == Role::kDestination && from.has_destination()) {
    *facts.mutable_destination() = from.destination();
  }
}

// A destination may end between two of its observer's looks, and then its last notes lack the
// faults of that time. Returns the source's parts of those, as facts to merge into `told`.
v1::Facts account_for_last_faults(const v1::Facts& heard, const v1::Facts& told,
                                  SlowFaults& slow_faults) {
  v1::Facts late;
  if (!heard.has_destination()) return late;
  slow_faults.hear(heard.destination().slow_faults(), now());
  const auto& known = told.source().slow_faults();
  for (const v1::SlowFault& fault : slow_faults.list()) {
    if (std::ranges::count(known, fault.number(), &v1::SlowFault::number) == 0)
      *late.mutable_source()->add_slow_faults() = fault;
  }
  return late;
}

void store_trace(History& history, const std::string& id, Role role, const v1::Trace& trace) {
  if (trace.events().empty()) return;
  v1::Traces traces = history.traces(id);
  *(role == Role::kSource ? traces.mutable_source() : traces.mutable_destination()) = trace;
  if (Result<> saved = history.save_traces(id, traces); !saved) {
    log::debug("cannot save a trace", {{"id", id}, {"error", saved.error().message}});
  }
}

}  // namespace

std::shared_ptr<Debriefs::Appointment> Debriefs::expect(const Record& record) {
  auto appointment = std::make_shared<Appointment>(record);
  ScopedLock lock(mutex_);
  std::erase_if(appointments_, [](const auto& other) { return other.expired(); });
  appointments_.push_back(appointment);
  return appointment;
}

bool Debriefs::is_pending(std::string_view id) {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(appointments_, [&](const auto& entry) {
    std::shared_ptr<Appointment> appointment = entry.lock();
    return appointment && to_string(appointment->record.id) == id &&
           (!appointment->is_overdue || appointment->was_called);
  });
}

std::optional<wire::Frame> Debriefs::adopt(Greeted& greeted) {
  std::string peer = greeted.connection->peer();
  ScopedLock lock(mutex_);
  for (const auto& entry : appointments_) {
    std::shared_ptr<Appointment> appointment = entry.lock();
    if (!appointment) continue;
    const Record& record = appointment->record;
    if (record.role != Role::kDestination || record.peer.view() != peer ||
        record.id != greeted.hello.id || record.attempt != greeted.hello.attempt) {
      continue;
    }
    if (std::exchange(appointment->was_called, true)) break;
    appointment->call = std::move(greeted.connection);
    called_.notify_all();
    return std::nullopt;
  }
  // To any other peer, a migration looks just like one that we have never heard of.
  return wire::Reject{true, std::string_view("its agent expects no such call, as after a restart")};
}

void Debriefs::hold(Appointment& appointment, const Half& own) {
  Demotion demotion;
  History& history = *host_.history;
  std::string id = to_string(own.record.id);
  // A second attempt must not overwrite the recording of the one that the history tells of.
  auto is_on_record = [&] {
    std::optional<v1::Migration> known = history.find(id);
    return known && known->phase() == v1::PHASE_ENDED && known->berth() == own.record.attempt.value;
  };
  if (!is_on_record()) return;
  v1::Recording recording = own.recording;
  if (recording.has_debrief() || history.recording(id).has_debrief()) return;

  v1::Debrief& debrief = *recording.mutable_debrief();
  std::ignore = history.save_recording(id, recording);
  store_trace(history, id, own.record.role, own.slow_faults.trace());

  Result<> swapped =
      own.peer_version == 0 ? fail("this host's agent has never heard from it") : Result<>();
  if (++held_ > kMaxHeld) swapped = fail("too many migrations ended at once");
  if (swapped) swapped = swap_halves(appointment, own, recording);
  --held_;
  if (!swapped) {
    debrief.set_error(printable(swapped.error().message));
    log::debug("debrief failed", {{"id", id}, {"error", debrief.error()}});
  }
  if (is_on_record()) std::ignore = history.save_recording(id, recording);
}

Result<> Debriefs::swap_halves(Appointment& appointment, const Half& own,
                               v1::Recording& recording) {
  const bool is_source = own.record.role == Role::kSource;
  const Role other = is_source ? Role::kDestination : Role::kSource;
  const std::string id = to_string(own.record.id);
  Call call(PF_TRY(is_source ? dial(host_, own.record) : await_call(appointment, own)), stop_);
  if (is_source) PF_TRY(call.greet(hello_for(own)));

  v1::Facts facts;
  copy_half(own.record.role, recording.facts(), facts);
  SlowFaults slow_faults = own.slow_faults;
  v1::Facts late;
  auto postscript = [&](const std::string& theirs) {
    late = account_for_last_faults(parse_facts(theirs), recording.facts(), slow_faults);
    return late.SerializeAsString();
  };
  facts = parse_facts(PF_TRY(call.swap(facts.SerializeAsString(), kMaxFactsBytes, postscript)));
  recording.mutable_facts()->MergeFrom(late);
  copy_half(other, facts, *recording.mutable_facts());
  recording.mutable_debrief()->set_heard_facts(is_source ? facts.has_destination()
                                                         : facts.has_source());
  // An operator who waits for the facts need not wait for the traces too.
  std::ignore = host_.history->save_recording(id, recording);

  const v1::Trace own_trace = slow_faults.trace();
  if (late.has_source()) store_trace(*host_.history, id, own.record.role, own_trace);
  std::string trace = PF_TRY(call.swap(own_trace.SerializeAsString(), kMaxTraceBytes));
  store_trace(*host_.history, id, other, PF_TRY(parse_trace(trace)));
  recording.mutable_debrief()->set_heard_trace(true);
  call.finish();
  return {};
}

Result<std::unique_ptr<Connection>> Debriefs::await_call(Appointment& appointment,
                                                         const Half& own) {
  const bool is_audited = own.record.stage == Stage::kCompleted;
  const auto audit = std::chrono::seconds(is_audited ? own.memory_bytes / kAuditedInASecond : 0);
  // Sources that have gone must not take the threads of all other debriefs.
  if (!is_called_within(appointment, kPatience + audit, /*is_overdue=*/false) && is_audited &&
      held_ <= kMaxHeld / 2) {
    v1::Recording meanwhile = own.recording;
    meanwhile.mutable_debrief()->set_error(
        "it has yet to call, and may still be auditing the move");
    std::ignore = host_.history->save_recording(to_string(own.record.id), meanwhile);
    is_called_within(appointment, kLongestAudit, /*is_overdue=*/true);
  }
  ScopedLock lock(mutex_);
  if (appointment.call) return std::move(appointment.call);
  return fail("{}", stopping_ ? "this host's agent was stopped" : "it did not call");
}

// Also returns true if the agent is stopping.
bool Debriefs::is_called_within(Appointment& appointment, Duration patience, bool is_overdue) {
  ScopedLock lock(mutex_);
  appointment.is_overdue = is_overdue;
  return called_.wait_for(lock, patience,
                          [&]() PF_REQUIRES(mutex_) { return appointment.call || stopping_; });
}

void Debriefs::stop() {
  stop_.ring();
  ScopedLock lock(mutex_);
  stopping_ = true;
  called_.notify_all();
}

}  // namespace pageferry
