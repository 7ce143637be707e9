#include "agent/observing/notes.h"

#include "agent/observing/recorder.h"
#include "agent/observing/timeline.h"
#include "daemon/printable.h"
#include "os/wait.h"

namespace pageferry {
namespace {

// Nine years. A peer may say anything.
constexpr uint64_t kLongestNs = uint64_t{1} << 58;

}  // namespace

Edges Edges::of(const Summary& summary) {
  // Until the VM has been saved, its VMM may yet say that it had stopped later.
  if (summary.record.role == Role::kSource)
    return {summary.record.stage >= Stage::kPaused ? summary.blackout_began() : kNever};
  if (summary.ran_again == kNever || summary.stop_heard == kNever) return {summary.ran_again};
  return {summary.ran_again,
          summary.ran_again - std::min(summary.blackout_began(), summary.stop_heard)};
}

void Edges::write_to(v1::Facts& notes, Instant now) const {
  if (own < now) notes.set_since_edge_ns(to_ns(now - own));
  if (blackout > 0s) notes.set_blackout_ns(to_ns(blackout));
}

void Notes::publish(const v1::Facts& facts) {
  auto notes = std::make_shared<const std::string>(facts.SerializeAsString());
  if (notes->size() > kMaxNotesBytes) return;
  ScopedLock lock(mutex_);
  own_.swap(notes);
  unsent_ = true;
}

v1::Facts Notes::heard() const {
  std::string notes;
  {
    ScopedLock lock(mutex_);
    notes = latest_.notes;
  }
  return parse_facts(notes);
}

Instant Notes::peers_edge() {
  read(&Notes::at_handover_);
  read(&Notes::latest_);
  ScopedLock lock(mutex_);
  return peers_edge_ == kNever ? kNever : peers_edge_ - round_trip_.value_or(0s) / 2;
}

void Notes::read(Heard Notes::* which) {
  ScopedLock lock(mutex_);
  const Heard heard = this->*which;
  lock.unlock();
  const v1::Facts facts = parse_facts(heard.notes);
  Duration since(std::min(facts.since_edge_ns(), kLongestNs));
  Duration round_trip(std::min(facts.source().round_trip_ns(), kLongestNs));
  lock.lock();
  if (since > 0s) peers_edge_ = std::min(peers_edge_, heard.at - since);
  // An agent that has just restarted has yet to see a quick one.
  if (round_trip > 0s) round_trip_ = std::min(round_trip, round_trip_.value_or(round_trip));
  // It only grows, and these notes may be older than some that have been read.
  peers_blackout_ = std::max(peers_blackout_, Duration(std::min(facts.blackout_ns(), kLongestNs)));
}

Duration Notes::peers_blackout() const {
  ScopedLock lock(mutex_);
  return peers_blackout_;
}

v1::Facts parse_facts(const std::string& bytes) {
  v1::Facts facts;
  if (!facts.ParseFromString(bytes)) return {};
  facts.DiscardUnknownFields();
  if (!facts.has_destination()) return facts;
  auto& threads = *facts.mutable_destination()->mutable_worst_hit();
  while (std::cmp_greater(threads.size(), Recorder::kWorstHit)) threads.RemoveLast();
  for (auto& thread : threads) thread.set_name(printable(thread.name().substr(0, kMaxNameBytes)));
  return facts;
}

std::shared_ptr<const std::string> Notes::attach_to(wire::Frame& frame, bool is_first_of_stage) {
  auto* status = std::get_if<wire::Status>(&frame);
  if (status == nullptr) return {};
  bool is_due = has_ended(status->stage) || (is_first_of_stage && status->stage >= Stage::kPaused);
  Edges edges = is_due && find_edges_ ? find_edges_(status->stage) : Edges();
  ScopedLock lock(mutex_);
  if (Instant time = now(); edges.own < time) {
    v1::Facts edge;
    edges.write_to(edge, time);
    // Of two values for a field, the later counts.
    auto notes = std::make_shared<std::string>(own_ ? *own_ : "");
    if (notes->size() + edge.ByteSizeLong() > kMaxNotesBytes) notes->clear();
    edge.AppendToString(notes.get());
    status->notes = *notes;
    return notes;
  }
  if (!own_ || !(std::exchange(unsent_, false) || has_ended(status->stage))) return {};
  status->notes = *own_;
  return own_;
}

void Notes::take_from(const wire::Frame& frame) {
  const auto* status = std::get_if<wire::Status>(&frame);
  if (status == nullptr) return;
  peer_version_ = status->version;
  if (status->notes.empty()) return;
  ScopedLock lock(mutex_);
  // A slow lane may bring older notes after the last.
  if (heard_last_ && !has_ended(status->stage)) return;
  bool is_of_precopy =
      status->stage == wire::Stage::kCopying || status->stage == wire::Stage::kPausing;
  if (heard_pause_ && is_of_precopy) return;
  heard_pause_ = status->stage >= wire::Stage::kPaused;
  latest_.notes = status->notes;
  latest_.at = now();
  if (status->stage == wire::Stage::kHandedOver && at_handover_.notes.empty())
    at_handover_ = latest_;
  heard_last_ = has_ended(status->stage);
}

}  // namespace pageferry
