#include "agent/host/records/history.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "agent/host/records/state_file.h"
#include "base/vm_spec.h"
#include "daemon/log.h"
#include "daemon/printable.h"
#include "os/fd.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".migration";
constexpr std::string_view kRecordingExtension = ".recording";
constexpr std::string_view kTracesExtension = ".traces";
constexpr Duration kRetryPause = 1s;
// One peer, and the latest endings, may each fill this part of the history.
constexpr size_t kShares = 4;
// A VMM can write any number into its ledger, and must not use them up.
constexpr uint64_t kMostNumber = uint64_t{1} << 52;

// An older agent gives no numbers. They begin at the time, so that stands in for one.
uint64_t place_of(const v1::Migration& record) {
  if (record.number() != 0) return record.number();
  return std::clamp<int64_t>(record.started_unix_ms(), 0, kMostNumber);
}

// As the time of its end would be, had the clock never been set back.
double place_of_end(const v1::Migration& record) {
  return static_cast<double>(place_of(record)) + record.total_s() * 1000;
}

// Its peer or an operator has yet to act on it.
bool is_unsettled(const v1::Migration& record) {
  return !record.untold_destination().empty() || !record.untold_former_destinations().empty() ||
         record.has_kept_in() || record.still_paused() || record.runs_twice() ||
         record.audit() == v1::AUDIT_STALE || record.outcome() == v1::OUTCOME_LOST ||
         record.outcome() == v1::OUTCOME_UNKNOWN;
}

std::pair<std::string, bool> news_of(const v1::Migration& closed) {
  return {closed.id(), as_shown(closed).outcome() == v1::OUTCOME_UNKNOWN};
}

Result<v1::Migration> read_record(const fs::path& file) {
  v1::Migration record;
  PF_TRY(state_file::read(file, record));
  if (record.id() != file.stem()) return fail("it is damaged");
  return record;
}

}  // namespace

double ended_unix_s(const v1::Migration& record) {
  return static_cast<double>(record.started_unix_ms()) / 1000 + record.total_s();
}

std::pair<uint64_t, int64_t> rank_of(const v1::Migration& record) {
  return {place_of(record), record.started_unix_ms()};
}

bool began_before(const v1::Migration& one, const v1::Migration& other) {
  return rank_of(one) < rank_of(other);
}

std::unique_ptr<History> History::open(fs::path dir, size_t kept_ended, fs::path shown_dir,
                                       OnEnding on_ending) {
  std::unique_ptr<History> history(
      new History(std::move(dir), kept_ended, std::move(shown_dir), std::move(on_ending)));
  if (Result<> made = state_file::make_directory(history->dir_); !made) {
    log::warn("state directory unusable", {{"error", made.error().message}});
  }
  history->load();
  history->retrying_ = std::jthread(std::bind_front(&History::keep_retrying, history.get()));
  return history;
}

Result<> History::save(const v1::Migration& migration) {
  if (!validate_vm_name(migration.id())) {
    return fail(Error::Kind::kInvalid, "a migration's id must be safe as the name of a file");
  }
  v1::Migration record = printable(migration);
  shown_.note(record);
  {
    ScopedLock lock(mutex_);
    v1::Migration& known = records_[record.id()];
    if (known.has_namesake()) record.set_has_namesake(true);  // No ledger knows of that.
    known = record;
    shown_.keep(record);
    tell_if_ended(record);
  }
  return store(record.id());
}

Result<> History::amend(const std::string& id, const std::function<bool(v1::Migration&)>& change) {
  {
    ScopedLock lock(mutex_);
    auto found = records_.find(id);
    if (found == records_.end()) return {};
    bool had_namesake = found->second.has_namesake();
    if (!change(found->second)) return {};
    amending_.insert(id);
    shown_.note(found->second, had_namesake && !found->second.has_namesake());
    shown_.keep(found->second);
    tell_if_ended(found->second);
  }
  return store(id);
}

void History::tell_if_ended(const v1::Migration& record) {
  if (is_closed(record) && told_.insert(news_of(record)).second) on_ending_(as_shown(record));
}

bool History::has_amended(std::string_view id) const {
  ScopedLock lock(mutex_);
  return !amending_.contains(id);
}

Result<> History::store(const std::string& changed) {
  ScopedLock disk_lock(disk_mutex_);
  Result<> written = write(changed);
  if (!written) bell_.ring();
  while (std::optional<std::string> id = take_surplus()) {
    unwritten_.erase(*id);
    shown_.forget(*id);
    for (std::string_view extension : {kTracesExtension, kRecordingExtension, kExtension}) {
      ::unlink(file_of(*id, extension).c_str());
    }
  }
  return written;
}

// It writes what memory holds now, since a later save of this id may have overtaken the caller's.
Result<> History::write(const std::string& id) {
  if (std::optional<v1::Migration> record = find(id)) {
    unwritten_.insert(id);
    // It tells of one cancel itself, but that move may have followed another.
    std::optional<v1::Migration> previous = find(record->follows_cancelled());
    if (previous && unwritten_.contains(previous->id()) && began_before(*previous, *record))
      PF_TRY(write(previous->id()));
    PF_TRY(state_file::write(file_of(id, kExtension), *record));
    ScopedLock lock(mutex_);
    auto latest = records_.find(id);
    if (latest == records_.end() ||
        latest->second.SerializeAsString() == record->SerializeAsString())
      amending_.erase(id);
  }
  unwritten_.erase(id);
  return {};
}

// Returns false at the first failure, so that a bad disk is asked only once.
bool History::write_unwritten() {
  ScopedLock disk_lock(disk_mutex_);
  while (!unwritten_.empty()) {
    if (!write(std::string(*unwritten_.begin()))) return false;
  }
  return true;
}

// Once the VM's next migration has replaced the ledger, only the disk can tell of an ending.
void History::keep_retrying(const std::stop_token& stop) {
  std::stop_callback wake(stop, [this] { bell_.ring(); });
  while (!stop.stop_requested()) bell_.wait(write_unwritten() ? kNever : now() + kRetryPause);
  write_unwritten();
}

// It is written over in place, since ext4 starts writing out any file that replaces another.
Result<> History::write_beside(std::string_view id, std::string_view extension,
                               const google::protobuf::Message& message) {
  if (!find(id)) return fail(Error::Kind::kNotFound, "its migration is not in the history");
  std::string content = state_file::content_for(message);
  fs::path file = file_of(id, extension);
  ScopedLock lock(recordings_mutex_);
  Fd fd(::open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, 0600));
  if (fd) errno = ENOSPC;
  if (!fd || ::write(fd.get(), content.data(), content.size()) != std::ssize(content) ||
      ::ftruncate(fd.get(), std::ssize(content)) != 0) {
    return fail_errno("writing {}", file.native());
  }
  return {};
}

template <typename Message>
Message History::read_beside(std::string_view id, std::string_view extension) const {
  if (!find(id)) return {};
  ScopedLock lock(recordings_mutex_);
  Message message;
  if (!state_file::read(file_of(id, extension), message)) return {};
  return message;
}

Result<> History::save_recording(std::string_view id, const v1::Recording& recording) {
  return write_beside(id, kRecordingExtension, recording);
}

v1::Recording History::recording(std::string_view id) const {
  return read_beside<v1::Recording>(id, kRecordingExtension);
}

Result<> History::save_traces(std::string_view id, const v1::Traces& traces) {
  drop_old_traces(id);
  Result<> written = write_beside(id, kTracesExtension, traces);
  // A full disk has better uses for the room than half a file.
  if (!written && find(id)) ::unlink(file_of(id, kTracesExtension).c_str());
  return written;
}

v1::Traces History::traces(std::string_view id) const {
  return read_beside<v1::Traces>(id, kTracesExtension);
}

// It goes by the directory, which may have files whose records are lost.
void History::drop_old_traces(std::string_view newest) {
  std::vector<std::pair<fs::file_time_type, fs::path>> others;
  std::error_code error;
  for (fs::directory_iterator entry(dir_, error), end; entry != end; entry.increment(error)) {
    const fs::path& file = entry->path();
    if (file.extension() != kTracesExtension || file.stem() == newest) continue;
    others.emplace_back(entry->last_write_time(error), file);
  }
  std::ranges::sort(others, std::greater());
  for (; others.size() >= kKeptTraces; others.pop_back()) ::unlink(others.back().second.c_str());
}

std::optional<v1::Migration> History::find(std::string_view id) const {
  ScopedLock lock(mutex_);
  auto found = records_.find(id);
  if (found == records_.end()) return std::nullopt;
  return found->second;
}

// Numbers begin at the time, so that a disk that is old or empty takes them no further back than
// the clock does.
uint64_t History::number_for(std::string_view id, uint64_t noted) {
  ScopedLock lock(mutex_);
  if (auto known = records_.find(id); known != records_.end()) return known->second.number();
  uint64_t unix_ms = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  uint64_t number = noted > 0 && noted < kMostNumber ? noted : std::max(last_number_ + 1, unix_ms);
  last_number_ = std::max(last_number_, number);
  return number;
}

std::vector<v1::Migration> History::all() const {
  std::vector<v1::Migration> records;
  {
    ScopedLock lock(mutex_);
    for (const auto& [id, record] : records_) records.push_back(record);
  }
  std::ranges::stable_sort(records, began_before);
  return records;
}

std::vector<v1::Migration> History::of_vm(std::string_view vm) const {
  ScopedLock lock(mutex_);
  std::vector<v1::Migration> records;
  for (const auto& [id, record] : records_) {
    if (record.vm() == vm) records.push_back(record);
  }
  return records;
}

void History::load() {
  ScopedLock disk_lock(disk_mutex_);
  ScopedLock lock(mutex_);
  std::error_code error;
  for (fs::directory_iterator entry(dir_, error), end; entry != end; entry.increment(error)) {
    const fs::path& file = entry->path();
    if (file.extension() != kExtension) continue;
    if (Result<v1::Migration> record = read_record(file)) {
      // An agent saves figures only with an ending.
      if (record->phase() != v1::PHASE_ENDED) {
        record->set_progress_is_unknown(true);
        forget_blackout(*record);
      }
      records_[record->id()] = *record;
    } else {
      log::warn("record skipped", {{"file", file.native()}, {"error", record.error().message}});
    }
  }
  unwritten_ = shown_.recall(records_);
  for (const auto& [id, record] : records_) {
    if (is_closed(record)) told_.insert(news_of(record));
    last_number_ = std::max(last_number_, place_of(record));
  }
}

// A source may still need to hear an ending, so a peer with more than its share pushes out only its
// own. Otherwise the oldest goes, since the busiest of many peers is just the latest.
std::optional<std::string> History::take_surplus() {
  ScopedLock lock(mutex_);
  if (records_.size() <= kept_ended_) return {};
  std::vector<const v1::Migration*> ended;
  std::map<std::string_view, size_t> by_peer;
  for (const auto& [id, record] : records_) {
    if (record.outcome() == v1::OUTCOME_UNSPECIFIED) continue;
    ended.push_back(&record);
    ++by_peer[record.peer()];
  }
  if (ended.size() <= kept_ended_) return {};
  auto busiest =
      std::ranges::max_element(by_peer, {}, [](const auto& peer) { return peer.second; });
  const size_t share = kept_ended_ / kShares;
  auto latest_first = [](const v1::Migration* record) { return -place_of_end(*record); };
  std::ranges::nth_element(ended, ended.begin() + static_cast<ptrdiff_t>(share), {}, latest_first);
  const double recent_after = place_of_end(*ended[share]);
  // A VM's latest goes last, or its name would come to stand for an earlier move.
  struct Moves {
    const v1::Migration* latest = nullptr;
    size_t count = 0;
  };
  std::map<std::string_view, Moves> by_vm;
  for (const auto& [id, record] : records_) {
    Moves& moves = by_vm[record.vm()];
    if (moves.count++ == 0 || began_before(*moves.latest, record)) moves.latest = &record;
  }
  auto worth = [&](const v1::Migration* record) {
    const Moves& moves = by_vm[record->vm()];
    return std::tuple(place_of_end(*record) > recent_after,
                      moves.latest == record && moves.count > 1,
                      record->peer() != busiest->first || busiest->second <= share,
                      is_unsettled(*record), place_of_end(*record));
  };
  std::string id = (*std::ranges::min_element(ended, {}, worth))->id();
  records_.erase(id);
  for (bool is_unknown : {false, true}) told_.erase({id, is_unknown});
  return id;
}

fs::path History::file_of(std::string_view id, std::string_view extension) const {
  return dir_ / fmt::format("{}{}", id, extension);
}

}  // namespace pageferry
