#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <thread>
#include <vector>

#include "agent/host/records/as_shown.h"
#include "agent/host/records/shown_figures.h"
#include "base/mutex.h"
#include "base/result.h"
#include "os/wait.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// What this host remembers of its migrations: the latest that have ended (have an outcome), and all
// that have not. Each is one checksummed file, "<id>.migration", and may have a "<id>.recording"
// and "<id>.traces" that go when it does. Any thread may call any method. find() and all() never
// wait for the disk.
class History {
 public:
  static constexpr size_t kKeptEnded = 1000;
  // Each takes about a MiB, and is of use only while someone still wonders about that migration.
  static constexpr size_t kKeptTraces = 50;

  // Hears of each migration's first ending and of its first `unknown`, which is none, just before
  // that can be read. It must not call back.
  using OnEnding = std::function<void(const v1::Migration& ended)>;

  // Never fails: a damaged file or an unusable directory is logged, and counts as forgotten.
  // `shown_dir` is for ShownFigures.
  static std::unique_ptr<History> open(
      std::filesystem::path dir, size_t kept_ended = kKeptEnded,
      std::filesystem::path shown_dir = {}, OnEnding on_ending = [](const v1::Migration&) {});

  // For figures that are about to be shown without being saved. A later agent's record has no less.
  void note_shown(const v1::Migration& migration) { shown_.note(migration); }
  void raise_to_shown(v1::Migration& migration) { shown_.raise(migration); }
  ShownFigures::Figures shown_of(const std::string& id) { return shown_.find(id); }
  void show_noted_ending(v1::Migration& open) { shown_of(open.id()).show_ending(open); }
  void note_boot_for_lost_records(const std::string& vm) { shown_.note_boot(vm); }
  bool forget_boot_for_lost_record(const std::string& id, uint64_t berth) {
    return shown_.forget_boot(id, berth);
  }
  bool was_shown_as_cancelled(const std::string& id) { return shown_.was_cancelled(id); }
  bool was_shown_with_namesake(const std::string& id) { return shown_.has_namesake(id); }
  bool was_shown_in_precopy(const std::string& id) { return shown_.has_copied(id); }
  // Whether that attempt has completed here since the host booted, whatever the disk has.
  bool was_shown_as_arrived(const std::string& id, uint64_t berth) {
    return shown_.has_arrived(id, berth);
  }

  // Replaces the record of the same id, which must be a name that validate_vm_name() accepts.
  // On success the record is durable. On failure find() and all() still see it, and it is tried
  // again each second and by the destructor. Until that succeeds, a restart may find the one before
  // it, or none. It re-creates the directory if that has vanished.
  Result<> save(const v1::Migration& migration);

  // Saves what `change` makes of that record, unless there is none or it returns false. No other
  // save comes in between.
  Result<> amend(const std::string& id, const std::function<bool(v1::Migration&)>& change);

  // False until what amend() has made of it is durable.
  bool has_amended(std::string_view id) const;

  // Replaces the recording of a migration that has been saved. It is not synced, so a loss of power
  // may take it.
  Result<> save_recording(std::string_view id, const v1::Recording& recording);
  // Empty if there is none, or it is damaged.
  v1::Recording recording(std::string_view id) const;

  // The same for its traces, of which only those that were saved last are kept.
  Result<> save_traces(std::string_view id, const v1::Traces& traces);
  v1::Traces traces(std::string_view id) const;

  std::optional<v1::Migration> find(std::string_view id) const;

  // The number of a migration that begins or is picked up, whose ledger has `noted` or else 0.
  uint64_t number_for(std::string_view id, uint64_t noted);

  // Oldest first, by when they started.
  std::vector<v1::Migration> all() const;
  // In no order.
  std::vector<v1::Migration> of_vm(std::string_view vm) const;

 private:
  History(std::filesystem::path dir, size_t kept_ended, std::filesystem::path shown_dir,
          OnEnding on_ending)
      : dir_(std::move(dir)),
        kept_ended_(kept_ended),
        shown_(std::move(shown_dir)),
        on_ending_(std::move(on_ending)) {}

  void load();
  void tell_if_ended(const v1::Migration& record) PF_REQUIRES(mutex_);
  Result<> store(const std::string& changed);
  Result<> write(const std::string& id) PF_REQUIRES(disk_mutex_);
  bool write_unwritten();
  void keep_retrying(const std::stop_token& stop);
  std::optional<std::string> take_surplus();
  Result<> write_beside(std::string_view id, std::string_view extension,
                        const google::protobuf::Message& message);
  template <typename Message>
  Message read_beside(std::string_view id, std::string_view extension) const;
  void drop_old_traces(std::string_view newest);
  std::filesystem::path file_of(std::string_view id, std::string_view extension) const;

  const std::filesystem::path dir_;
  const size_t kept_ended_;
  ShownFigures shown_;
  const OnEnding on_ending_;

  CheckedMutex disk_mutex_;  // Taken before mutex_.
  mutable CheckedMutex recordings_mutex_;
  mutable CheckedMutex mutex_;
  std::map<std::string, v1::Migration, std::less<>> records_ PF_GUARDED_BY(mutex_);
  std::set<std::string, std::less<>> amending_ PF_GUARDED_BY(mutex_);
  // What on_ending_ has heard of: an id, and whether that was `unknown`.
  std::set<std::pair<std::string, bool>> told_ PF_GUARDED_BY(mutex_);
  uint64_t last_number_ PF_GUARDED_BY(mutex_) = 0;
  std::set<std::string> unwritten_ PF_GUARDED_BY(disk_mutex_);  // Ids whose last write failed.

  EventFd bell_;
  std::jthread retrying_;
};

double ended_unix_s(const v1::Migration& record);
// The order in which migrations began on this host.
std::pair<uint64_t, int64_t> rank_of(const v1::Migration& record);
bool began_before(const v1::Migration& one, const v1::Migration& other);

}  // namespace pageferry
