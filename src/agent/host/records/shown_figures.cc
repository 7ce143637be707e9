#include "agent/host/records/shown_figures.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <iomanip>
#include <optional>
#include <sstream>

#include "agent/host/records/as_shown.h"
#include "daemon/printable.h"

namespace pageferry {

namespace {

bool has_stayed(int outcome) {
  return outcome == v1::OUTCOME_FAILED || outcome == v1::OUTCOME_CANCELLED;
}

// A destination's other outcomes are of one attempt only, and `unknown` is no ending.
bool ends_migration(const v1::Migration& ended) {
  return ended.outcome() == v1::OUTCOME_COMPLETED || ended.outcome() == v1::OUTCOME_LOST ||
         (ended.role() == v1::ROLE_SOURCE && has_stayed(ended.outcome()));
}

bool has_taken_vm(const v1::Migration& attempt) {
  return attempt.phase() == v1::PHASE_POSTCOPY || attempt.outcome() == v1::OUTCOME_COMPLETED ||
         attempt.outcome() == v1::OUTCOME_LOST;
}

// No ledger has such an ending, so a disk that is old or empty would let the move begin again.
bool has_found_no_vmm(const v1::Migration& ended) {
  return ended.role() == v1::ROLE_DESTINATION && has_stayed(ended.outcome()) &&
         !ended.has_presence_id() && !ended.has_kept_in();
}

std::string to_hex(const v1::Migration& record) {
  std::string hex;
  for (char byte : record.SerializeAsString()) hex += fmt::format("{:02x}", uint8_t(byte));
  return hex;
}

std::optional<v1::Migration> from_hex(const std::string& hex) {
  std::string bytes;
  for (size_t at = 0; at + 2 <= hex.size(); at += 2) {
    uint8_t byte = 0;
    if (std::from_chars(&hex[at], &hex[at + 2], byte, 16).ec != std::errc()) return {};
    bytes += static_cast<char>(byte);
  }
  v1::Migration record;
  return record.ParseFromString(bytes) ? std::optional(record) : std::nullopt;
}

}  // namespace

int ShownFigures::Figures::ending_in_place_of(const v1::Migration& attempt) const {
  if (attempt.role() != v1::ROLE_DESTINATION || attempt.berth() == berth || has_taken_vm(attempt))
    return v1::OUTCOME_UNSPECIFIED;
  if (source_has_ended && has_stayed(outcome)) return outcome;
  return v1::Outcome_IsValid(ending) ? ending : v1::OUTCOME_UNSPECIFIED;
}

void ShownFigures::Figures::take_ending(const v1::Migration& ended) {
  ending = ends_migration(ended) ? ended.outcome() : v1::OUTCOME_UNSPECIFIED;
  still_paused = ended.still_paused();
  runs_twice = ended.runs_twice() || ended.paused_copy_is_stale();
  arrived_stopped = ended.arrived_stopped();
  bool has_left = ended.role() == v1::ROLE_SOURCE && ending == v1::OUTCOME_COMPLETED;
  arrived_at = has_left ? ended.peer() : "";
}

void ShownFigures::Figures::put_ending(int shown, v1::Migration& open) const {
  open.set_phase(v1::PHASE_ENDED);
  open.set_outcome(static_cast<v1::Outcome>(shown));
  open.set_still_paused(still_paused);
  open.set_runs_twice(runs_twice);
  open.set_arrived_stopped(arrived_stopped);
  if (!arrived_at.empty()) open.set_peer(printable(arrived_at));
  open.clear_waiting_for();
  open.clear_standstill();
}

void ShownFigures::Figures::show_ending(v1::Migration& open) const {
  if (ending == v1::OUTCOME_UNSPECIFIED || !v1::Outcome_IsValid(ending) ||
      (open.role() == v1::ROLE_DESTINATION && open.berth() != berth))
    return;
  put_ending(ending, open);
  open.set_reason("this host's disk has missed the end");
}

bool ShownFigures::Figures::show_other_attempt(v1::Migration& past) const {
  const int shown = ending_in_place_of(past);
  if (shown == v1::OUTCOME_UNSPECIFIED) return false;
  past.set_berth(berth);
  put_ending(shown, past);
  past.set_reason("this host's disk has missed the last attempt");
  past.set_source_has_ended(source_has_ended);
  past.clear_presence_id();
  past.clear_kept_in();
  return true;
}

std::set<std::string> ShownFigures::recall(Records& records) {
  ScopedLock lock(mutex_);
  std::set<std::string> restored;
  for (const std::string& id : links_.names().value_or(std::vector<std::string>())) {
    const Lookup<std::string> link = links_.get(id);
    if (link.is_unknown() && link.doubt().kind != Error::Kind::kInvalid) continue;
    std::istringstream text(link.is_found() ? *link : "");
    Figures figures;
    text >> figures.millionths >> figures.passes >> figures.berth >> figures.outcome >>
        figures.source_has_ended;
    bool is_sound = !text.fail();
    // An older agent has not noted these.
    text >> figures.is_unknown >> figures.ending >> figures.has_namesake >> figures.has_copied >>
        std::quoted(figures.vm) >> std::quoted(figures.record) >> figures.still_paused >>
        figures.runs_twice >> figures.arrived_stopped;
    const bool tells_of_pause = !text.fail();
    std::getline(text >> std::ws, figures.arrived_at);
    if (std::optional<v1::Migration> whole = from_hex(figures.record);
        whole && whole->id() == id &&
        whole->SerializeAsString() != records[id].SerializeAsString()) {
      records[id] = *std::move(whole);
      restored.insert(id);
    }
    v1::Migration* record = records.contains(id) ? &records[id] : nullptr;
    bool is_open_here = !figures.vm.empty() && figures.outcome == v1::OUTCOME_UNSPECIFIED;
    bool needs_record = figures.outcome != v1::OUTCOME_COMPLETED && !figures.has_namesake &&
                        figures.record.empty() && !is_open_here;
    if (!is_sound || (record == nullptr && needs_record)) {
      std::ignore = links_.remove(id);
      continue;
    }
    noted_[id] = figures;
    if (record == nullptr && is_open_here) without_record_.insert(id);
    if (record == nullptr) continue;
    if (figures.has_namesake) record->set_has_namesake(true);
    record->set_progress(
        std::clamp(figures.millionths / 1e6, std::min(record->progress(), 1.0), 1.0));
    if (!figures.is_unknown) record->clear_progress_is_unknown();
    record->set_passes(std::max(record->passes(), figures.passes));
    if (record->still_paused() && figures.ending == record->outcome() && tells_of_pause &&
        !figures.still_paused)
      show_as_resumed(*record);
    // A source's ending comes with duties that are not noted here.
    bool is_open = record->phase() != v1::PHASE_ENDED ||
                   (record->has_kept_in() && record->kept_in() != v1::PHASE_ENDED);
    if (record->role() != v1::ROLE_DESTINATION || record->berth() != figures.berth || !is_open ||
        !has_stayed(figures.outcome))
      continue;
    if (record->outcome() != figures.outcome) record->set_reason("this host's disk has missed why");
    record->set_phase(v1::PHASE_ENDED);
    record->set_outcome(static_cast<v1::Outcome>(figures.outcome));
    record->set_source_has_ended(figures.source_has_ended);
    record->clear_kept_in();
    record->clear_waiting_for();
    record->clear_standstill();
  }
  return restored;
}

void ShownFigures::note(const v1::Migration& migration, bool rules_out_namesake) {
  if (links_.folder().empty()) return;
  ScopedLock lock(mutex_);
  auto [entry, is_first] = noted_.try_emplace(migration.id());
  Figures& noted = entry->second;
  auto millionths = static_cast<uint32_t>(std::lround(migration.progress() * 1e6));
  bool is_outdated = noted.ending_in_place_of(migration) != v1::OUTCOME_UNSPECIFIED;
  Figures figures =
      is_outdated || noted.berth == migration.berth() ? noted : Figures{.berth = migration.berth()};
  // A source's ending is that of all attempts.
  if (migration.role() == v1::ROLE_SOURCE && noted.ending != v1::OUTCOME_UNSPECIFIED) {
    figures = noted;
    figures.berth = migration.berth();
  }
  figures.millionths = std::max(noted.millionths, millionths);
  figures.passes = std::max(noted.passes, migration.passes());
  figures.is_unknown = migration.progress_is_unknown() && (is_first || noted.is_unknown);
  figures.has_namesake = migration.role() == v1::ROLE_DESTINATION && !rules_out_namesake &&
                         (noted.has_namesake || migration.has_namesake());
  figures.has_copied = noted.has_copied || (migration.role() == v1::ROLE_DESTINATION &&
                                            migration.phase() == v1::PHASE_PRECOPY);
  if (migration.role() == v1::ROLE_DESTINATION) figures.vm = migration.vm();
  if (migration.outcome() != v1::OUTCOME_UNSPECIFIED && !migration.has_kept_in() && !is_outdated) {
    figures.take_ending(migration);
    bool has_arrived =
        migration.role() == v1::ROLE_DESTINATION && migration.outcome() == v1::OUTCOME_COMPLETED;
    figures.outcome = has_stayed(migration.outcome()) || has_arrived ? migration.outcome()
                                                                     : v1::OUTCOME_UNSPECIFIED;
    figures.source_has_ended = migration.source_has_ended();
    if (figures.record.empty() && has_found_no_vmm(migration))
      figures.record = to_hex(printable(migration));
  }
  without_record_.erase(migration.id());
  write(migration.id(), figures);
}

void ShownFigures::raise(v1::Migration& migration) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(migration.id());
  if (found == noted_.end()) return;
  const Figures& noted = found->second;
  migration.set_progress(std::max(migration.progress(), std::min(noted.millionths / 1e6, 1.0)));
  migration.set_passes(std::max(migration.passes(), noted.passes));
  if (!noted.is_unknown && noted.millionths > 0) migration.clear_progress_is_unknown();
}

void ShownFigures::keep(const v1::Migration& record) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(record.id());
  if (found == noted_.end() || found->second.berth != record.berth()) return;
  Figures figures = found->second;
  if (is_closed(record)) {
    figures.record = to_hex(record);
    if (write(record.id(), figures)) return;
  } else if (figures.outcome != v1::OUTCOME_UNSPECIFIED ||
             figures.ending != v1::OUTCOME_UNSPECIFIED) {
    return;
  }
  figures.record.clear();  // An earlier one is outdated.
  write(record.id(), figures);
}

void ShownFigures::note_boot(const std::string& vm) {
  ScopedLock lock(mutex_);
  for (const std::string& id : without_record_) {
    Figures figures = noted_[id];
    figures.has_namesake |= figures.vm == vm;
    write(id, figures);
  }
}

bool ShownFigures::forget_boot(const std::string& id, uint64_t berth) {
  ScopedLock lock(mutex_);
  if (without_record_.erase(id) == 0) return true;
  Figures figures = noted_[id];
  if (figures.berth != berth) return !figures.has_namesake;
  figures.has_namesake = false;
  write(id, figures);
  return true;
}

bool ShownFigures::write(const std::string& id, const Figures& figures) {
  Figures& noted = noted_[id];
  if (figures == noted) return true;
  std::string text = fmt::format(
      "{} {} {} {} {:d} {:d} {} {:d} {:d} \"{}\" \"{}\" {:d} {:d} {:d} {}", figures.millionths,
      figures.passes, figures.berth, figures.outcome, figures.source_has_ended, figures.is_unknown,
      figures.ending, figures.has_namesake, figures.has_copied, figures.vm, figures.record,
      figures.still_paused, figures.runs_twice, figures.arrived_stopped, figures.arrived_at);
  if (!links_.put(id, text)) return false;
  noted = figures;
  return true;
}

ShownFigures::Figures ShownFigures::find(const std::string& id) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(id);
  return found != noted_.end() ? found->second : Figures();
}

bool ShownFigures::was_cancelled(const std::string& id) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(id);
  return found != noted_.end() && found->second.outcome == v1::OUTCOME_CANCELLED;
}

bool ShownFigures::has_namesake(const std::string& id) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(id);
  return found != noted_.end() && found->second.has_namesake;
}

bool ShownFigures::has_copied(const std::string& id) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(id);
  return found != noted_.end() && found->second.has_copied;
}

bool ShownFigures::has_arrived(const std::string& id, uint64_t berth) {
  ScopedLock lock(mutex_);
  auto found = noted_.find(id);
  return found != noted_.end() && found->second.berth == berth &&
         found->second.outcome == v1::OUTCOME_COMPLETED;
}

void ShownFigures::forget(const std::string& id) {
  ScopedLock lock(mutex_);
  if (noted_.erase(id) > 0) std::ignore = links_.remove(id);
}

}  // namespace pageferry
