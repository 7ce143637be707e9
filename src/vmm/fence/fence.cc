#include "vmm/fence/fence.h"

#define XXH_INLINE_ALL  // A VMM need not link that library for this.
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <ranges>
#include <thread>

#include "base/vm_spec.h"
#include "os/poll_until.h"
#include "os/side_by_side.h"
#include "os/wait.h"
#include "vmm/fence/common_lock.h"
#include "vmm/fence/left_image.h"
#include "vmm/fence/own_locks.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kFailed;
using Error::Kind::kPending;
using Error::Kind::kRefused;
using Kind = MarkStore::Kind;

// NFS frees the locks of a host that it has lost after 90 s.
constexpr Duration kPatienceOfAFreshCopy = 120s;
constexpr Duration kBetweenTries = 10ms;

// Never 0, which stands for none.
uint64_t digest_of(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

std::string own_file_in(const std::string& directory, const std::string& name, uint64_t ticket) {
  if (directory.empty()) return "";
  return fmt::format("{}/{}{}", directory, name,
                     ticket != 0 ? fmt::format("@{:016x}", ticket) : "");
}

// The next VMM may want the lock as soon as this one has stopped its guest.
std::shared_ptr<BoundedStore> open_own_file(const std::string& path) {
  if (path.empty()) return nullptr;
  return std::make_shared<BoundedStore>(std::make_unique<MarkFile>(Kind::kOwnFile, path),
                                        Patience{.to_let_go = 1s});
}

}  // namespace

Fence::Fence(std::string name, uint64_t ticket, ImageLocks locks, const std::string& directory,
             OpenStore open_other)
    : name_(std::move(name)),
      vm_(static_cast<uint32_t>(digest_of(std::as_bytes(std::span(name_))))),
      image_locks_(locks),
      open_other_(std::move(open_other)),
      own_file_(open_own_file(own_file_in(directory, name_, ticket))) {
  if (!own_file_) return;
  own_file_->may_go_without(locks == ImageLocks::kTheVmms);
  places_.push_back({own_file_, OwnEntry(vm_)});
}

// A guest waits for its image files itself. The fence's calls there end when the guest's would.
std::shared_ptr<MarkStore> Fence::open_image(Kind kind, const std::string& path) const {
  std::unique_ptr<MarkStore> other = open_other_ ? open_other_(kind, path, vm_) : nullptr;
  if (other) return std::make_shared<BoundedStore>(std::move(other), Patience());
  return std::make_shared<MarkFile>(kind, path);
}

// QEMU has locks of its own only on files.
Fence::Place& Fence::add_image(Kind kind, const std::string& path) {
  std::shared_ptr<MarkStore> file = open_image(kind, path);
  const WholeLock seen =
      image_locks_ == ImageLocks::kOurs ? file->find_whole_lock(vm_) : WholeLock();
  Place& place = places_.emplace_back(std::move(file), OwnEntry(vm_, seen));
  place.is_left_unguarded = kind == Kind::kImage && !place.file->is_file();
  return place;
}

void Fence::set_disks(const std::vector<std::string>& paths,
                      const std::vector<std::string>& backing) {
  ScopedLock lock(mutex_);
  auto paths_of = [&](Kind kind) -> auto& { return kind == Kind::kImage ? paths : backing; };
  auto is_among = [](const auto& list, const Place& place) {
    return std::ranges::count(list, place.file->path()) > 0;
  };
  // A running VM has been given another file of that name, whose mark tells of another past.
  const bool runs = state_ == State::kRunning;
  std::erase_if(places_, [&](const Place& place) {
    if (!runs || place.identity == 0 || place.stale_on || place.file->kind() != Kind::kImage)
      return false;
    const uint64_t found = place.file->identity();
    return found != 0 && found != place.identity;
  });
  // No snapshot or block job may make a stale copy fresh, so a former top is still looked at.
  for (Place& place : places_) {
    if (place.file->kind() != Kind::kImage || is_among(paths, place)) continue;
    place.file->unlock();
    place.file = open_image(Kind::kBackingImage, place.file->path());
  }
  // A stale copy cannot tell which images the VM has now, and a QEMU that exits lists none.
  const bool knows_disks =
      has_copy_ && (runs || !paths.empty()) &&
      std::ranges::none_of(places_, [](auto& one) { return one.stale_on.has_value(); });
  for (const Place& place : places_) {
    if (knows_disks && place.file->kind() == Kind::kBackingImage && place.file->is_file() &&
        !is_among(paths, place) && !is_among(backing, place))
      mark_as_left(place.file->path(), vm_, place.last_seen);
  }
  std::erase_if(places_, [&](const Place& place) {
    return place.file->kind() == Kind::kBackingImage && !place.stale_on &&
           (is_among(paths, place) || !is_among(backing, place));  // Below a filter it is in both.
  });
  // Under a second name a file would be found locked, by ourselves.
  for (Kind kind : {Kind::kImage, Kind::kBackingImage}) {
    for (const std::string& path : paths_of(kind)) {
      if (knows_image(path)) continue;
      add_image(kind, path);
      if (kind == Kind::kImage) came_unnamed_ = false;  // This one may be shared.
    }
  }
  for (Place& place : places_) {
    if (place.identity == 0 && place.file->kind() == Kind::kImage)
      place.identity = place.file->identity();
  }
  if (own_file_ && image_locks_ == ImageLocks::kTheVmms) use_common_lock(paths.empty());
}

void Fence::use_common_lock(bool is_needed) {
  auto is_it = [this](const Place& place) { return is_common_lock(place); };
  if (!is_needed) std::erase_if(places_, is_it);
  if (!is_needed || std::ranges::any_of(places_, is_it)) return;
  const std::filesystem::path own(own_file_->path());
  const std::string name = own.filename();
  auto lock = std::make_unique<CommonLock>(
      own.parent_path(), static_cast<uint32_t>(digest_of(std::as_bytes(std::span(name)))));
  places_.push_back({std::make_shared<BoundedStore>(std::move(lock), Patience()), OwnEntry(vm_)});
}

bool Fence::is_common_lock(const Place& place) const {
  return place.file->kind() == Kind::kOwnFile && place.file != own_file_;
}

void Fence::update_reservations() {
  ScopedLock lock(mutex_);
  unlock_unheld();
}

Result<> Fence::take_to_boot() {
  if (Result<> mounted = check_is_mounted(own_file_ ? own_file_->path() : ""); !mounted) {
    return fail(kRefused,
                "the fence of {} cannot be used: {}. Mount the shared directory there, or remove "
                "the mount point to go without",
                name_, mounted.error().message);
  }
  for (;; std::this_thread::sleep_for(kPatienceForHolder)) {
    PF_TRY(take());
    if (!has_met_new_holder()) break;
    let_go();
  }
  ScopedLock lock(mutex_);
  return check_none_reserved();
}

// The lower half of a pause's number is its move's, and so the same at each place.
bool Fence::has_met_new_holder() {
  ScopedLock lock(mutex_);
  const size_t known = met_holders_.size();
  for (const Place& place : places_) {
    // A source whose VM has run elsewhere ends its reservation at its next renewal.
    if (place.file->is_open() && place.file->is_reserved(vm_)) met_holders_.insert(0);
    if (const Mark::Entry* pause = place.last_seen.find_pause(vm_))
      met_holders_.insert(pause->copy.digest ^ static_cast<uint32_t>(pause->copy.number));
    // QEMU's own locks on an image are never taken again.
    if (place.file->kind() != Kind::kOwnFile && image_locks_ != ImageLocks::kOurs) continue;
    const Mark copies = place.last_seen.only_copies();
    const Mark::Entry* last = copies.latest(vm_);
    if (last != nullptr && last->is_stale == 0) met_holders_.insert(last->copy.number);
  }
  return met_holders_.size() > known;
}

// It asks the storage only about a name that is new.
bool Fence::knows_image(const std::string& path) const {
  auto images = places_ | std::views::transform(&Place::file) |
                std::views::filter([](auto& file) { return file->kind() != Kind::kOwnFile; });
  std::error_code error;
  return std::ranges::any_of(images, [&](auto& file) { return file->path() == path; }) ||
         std::ranges::any_of(images, [&](auto& file) {
           return std::filesystem::equivalent(file->path(), path, error);
         });
}

Result<> Fence::take_image(const std::string& image) {
  ScopedLock lock(mutex_);
  if (knows_image(image)) return {};
  Place& place = add_image(Kind::kImage, image);
  return judge(place, take_at(place));
}

Result<> Fence::take_to_open(const std::string& image) {
  is_booting_ = true;
  if (!image.empty()) PF_TRY(take_image(image));
  return take_to_boot();
}

Result<> Fence::take_to_restore() {
  PF_TRY(take());
  ScopedLock lock(mutex_);
  for (Place& place : places_) {
    const Mark::Entry* saved = place.last_seen.find_pause(vm_);
    if (saved != nullptr && place.file->kind() != Kind::kBackingImage)
      place.save_to_outdate = saved->copy.digest;
  }
  return check_can_outdate_save();
}

Result<> Fence::check_restore_can_be_marked() {
  ScopedLock lock(mutex_);
  return check_can_outdate_save();
}

// One mark that calls the saved state stale is enough to refuse it.
Result<> Fence::check_can_outdate_save() const {
  auto marks = places_ | std::views::filter(&Place::save_to_outdate);
  if (marks.empty() || !std::ranges::all_of(marks, &Place::has_refused_write)) return {};
  return fail(
      "the fence of {} cannot be used: {}. Its saved state could then be restored twice. "
      "Free some room on that storage, and try again",
      name_, marks.front().trouble);
}

void Fence::probe() {
  ScopedLock lock(mutex_);
  if (places_.size() > 2) note_own_descriptors();
  for (Place& place : places_) {
    place.note(place.file->kind() == Kind::kBackingImage ? look_below(place) : place.file->probe());
  }
  for (Place& top : places_) {
    if (top.file->kind() != Kind::kImage || top.probed || !count_copies_below()) continue;
    if (Result<MarkStore::Look> seen = top.file->look(vm_)) top.probed = seen->mark;
  }
  sum_up_troubles();
}

// A mark that the VM has not kept since it left may be a former image's, or lie below a mount
// point. A fresh state shows that the VM has gone on to a VMM that does not keep the mark.
bool Fence::has_missed_last_run(const Move& departure) {
  ScopedLock lock(mutex_);
  return std::ranges::none_of(places_, [&](const Place& place) {
    const Kind kind = place.file->kind();
    // Without the time, only this admits an image that is younger than the move.
    const bool takes_any = departure.began_unix_ms == 0 && kind != Kind::kOwnFile;
    const auto move = takes_any ? std::nullopt : std::optional(departure.id);
    return kind != Kind::kBackingImage && !is_common_lock(place) && place.trouble.empty() &&
           place.last_seen.find_pause(vm_) == nullptr &&
           place.last_seen.was_kept_since(vm_, move, departure.began_unix_ms);
  });
}

// The copy needs its entry before the VM stops, or a boot could come between the two unseen.
// It is written even if it is there, so that storage whose writes hang finds the VM running.
Result<> Fence::begin_pause() {
  ScopedLock lock(mutex_);
  end_wait_for_start();
  is_source_ = true;
  const bool runs = state_ != State::kStopped;
  Result<> noted = at_each_place([&](Place& place) -> Result<> {
    Result<> written = runs ? note_run_at(place) : Result<>();
    if (written) written = note_pause_at(place);
    place.is_exclusive = place.file->is_open() && place.file->is_guarded_by_qemu();
    return written;
  });
  if (noted) noted = check_can_outdate_save();
  is_pausing_ = runs && noted;
  is_leaving_ = noted.has_value();
  unlock_unheld();
  return noted;
}

Result<> Fence::handle_saved(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  const uint64_t digest = digest_of(state);
  const std::optional<uint32_t> below = count_copies_below();
  Result<> noted = at_each_place([&](Place& place) {
    return update(place, Purpose::kPause, [&](Mark& mark) {
      place.entry.note_save(mark, digest);
      if (below && place.file->kind() == Kind::kImage) mark.note_below(vm_, digest, *below);
      note_time_at(place, mark, digest);
    });
  });
  if (noted) {
    for (Place& place : places_) place.entry.set_digest(digest);
  }
  is_pausing_ = false;
  state_ = State::kStopped;
  unlock_unheld();
  return noted;
}

Result<> Fence::expect(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  const uint64_t digest = digest_of(state);
  is_source_ = false;
  knows_origin_ = true;
  has_copy_ = true;
  for (Place& place : places_) {
    place.entry = OwnEntry(vm_, place.entry.whole_lock());
    place.entry.set_digest(digest);
    place.watches_for_writes = true;
  }
  // A load that fails is not tried again, and the lock matters only at the start.
  auto look = [this](Place& place) {
    Result<> looked = look_at(place);
    return !looked && looked.error().kind == kPending ? Result<>() : looked;
  };
  Result<> seen = at_each_place(look, Access::kLooks);
  came_unnamed_ = std::ranges::none_of(places_, &Place::names_copy);
  unlock_unheld();
  return seen ? check_below_as_saved() : seen;
}

// Nothing, unless there are backing images and each has been read.
std::optional<uint32_t> Fence::count_copies_below() const {
  std::optional<uint32_t> sum;
  for (const Place& place : places_) {
    if (place.file->kind() != Kind::kBackingImage) continue;
    if (!place.first_seen) return {};
    sum = sum.value_or(0) + place.first_seen->count_copies(vm_);
  }
  return sum;
}

// This VMM may have first read the backing images only after a boot on one. If it read them before
// the save, it has seen any such boot for itself, and they need not be the source's files.
Result<> Fence::check_below_as_saved() {
  const std::optional<uint32_t> found = count_copies_below();
  auto knew_fewer = [&](const Place& top) {
    const bool came_first = top.probed && !top.probed->find_below(vm_, top.entry.digest());
    return top.copies_below && top.copies_below < found && !came_first;
  };
  if (std::ranges::none_of(places_, knew_fewer)) return {};
  auto may_have_been_booted = [&](const Place& one) {
    return one.first_seen && one.first_seen->count_copies(vm_) > 0 &&
           !one.file->is_unchanged_since(move_.load().began_unix_ms);
  };
  const auto booted = std::ranges::find_if(places_, may_have_been_booted);
  if (booted == places_.end()) return {};
  booted->stale_on = booted->file->file_system();
  return check_fresh(*booted);
}

Result<> Fence::check_not_stale() {
  ScopedLock lock(mutex_);
  if (state_ != State::kStopped) return {};
  for (Place& place : places_) {
    std::ignore = place.file->kind() == Kind::kBackingImage ? look_below(place) : look_at(place);
    PF_TRY(check_fresh(place));
  }
  return {};
}

// Where QEMU's locks have kept others off, a directory that fails must not cost the only copy.
Result<> Fence::check_may_close() { return are_images_guarded() ? Result<>() : check(); }

bool Fence::are_images_guarded() {
  ScopedLock lock(mutex_);
  return state_ != State::kStopped || std::ranges::none_of(places_, [this](Place& place) {
           return place.file->kind() == Kind::kImage &&
                  (place.is_left_unguarded || !place.file->finds_qemus_locks() || !look_at(place));
         });
}

Result<> Fence::check() {
  ScopedLock lock(mutex_);
  return state_ == State::kStopped ? look_at_all() : Result<>();
}

Result<> Fence::rehearse_start() {
  ScopedLock lock(mutex_);
  if (state_ != State::kStopped) return {};
  PF_TRY(look_at_all());
  Result<> rehearsed = at_each_place([this](Place& place) {
    return place.entry.has_rival(place.last_seen) ? take_at(place) : Result<>();
  });
  if (rehearsed) rehearsed = check_can_outdate_save();
  if (rehearsed && is_booting_) rehearsed = check_none_reserved();
  unlock_unheld();
  return rehearsed;
}

Result<> Fence::take() {
  return retry_while_pending(now() + kPatienceOfAFreshCopy, kBetweenTries,
                             [this] { return try_to_take(); });
}

Result<> Fence::try_to_take() {
  ScopedLock lock(mutex_);
  end_wait_for_start();
  is_pausing_ = false;
  Result<> taken = take_all();
  if (Result<> wanted = check_not_given_up(); !wanted) taken = wanted;
  unlock_unheld();
  return taken;
}

Result<> Fence::check_not_given_up() {
  if (!is_given_up_) return {};
  if (state_ == State::kTaken) state_ = State::kStopped;
  return fail(kRefused, "the VM was given up at its fence");
}

void Fence::let_go() {
  ScopedLock lock(mutex_);
  if (state_ == State::kTaken && !awaits_start_) state_ = State::kStopped;
  unlock_unheld();
}

// Without this, the mark would look as if the VM had gone to a host that has no fence.
void Fence::handle_resumed() {
  ScopedLock lock(mutex_);
  if (state_ != State::kTaken) return;
  std::ignore = at_each_place([this](Place& place) -> Result<> {
    if (!place.names_copy || place.entry.digest() == 0) return {};
    return update(place, Purpose::kPause, [this](Mark& mark) { mark.note_stopped(vm_); });
  });
}

bool Fence::is_taken() {
  ScopedLock lock(mutex_);
  return state_ == State::kTaken;
}

Result<> Fence::start() {
  ScopedLock lock(mutex_);
  const bool is_new_boot = is_booting_ && state_ == State::kStopped;
  Result<> started = take_all();
  if (started && is_new_boot) {
    started = check_none_reserved();
    if (!started) state_ = State::kStopped;
  }
  if (started) started = note_run();
  unlock_unheld();
  return started;
}

void Fence::handle_start() { note_run_until_done(/*awaits_start=*/false); }

void Fence::handle_start_ahead() { note_run_until_done(/*awaits_start=*/true); }

void Fence::note_run_until_done(bool awaits_start) {
  poll_until(kNever, kBetweenTries, [&] {
    ScopedLock lock(mutex_);
    const bool is_over = !check_not_given_up() || note_run();
    if (awaits_start && state_ == State::kRunning) {
      state_ = State::kTaken;
      awaits_start_ = true;
    }
    unlock_unheld();
    return is_over;
  });
}

void Fence::stop_awaiting_start() {
  ScopedLock lock(mutex_);
  end_wait_for_start();
}

void Fence::end_wait_for_start() {
  if (!std::exchange(awaits_start_, false)) return;
  state_ = State::kStopped;
  unlock_unheld();
}

void Fence::handle_ending() {
  if (is_leaving_.exchange(false)) update_reservations();
}

void Fence::handle_boot() {
  ScopedLock lock(mutex_);
  state_ = State::kRunning;
  name_copy_where_missing();
}

void Fence::handle_arrival() {
  ScopedLock lock(mutex_);
  if (state_ == State::kRunning) return;
  state_ = State::kStopped;
  name_copy_where_missing();
}

// A host whose fence fails must still be able to save its guests.
void Fence::note_stream(std::span<const std::byte> name) {
  ScopedLock lock(mutex_);
  const uint64_t digest = stream_ = digest_of(name);
  std::ignore = at_each_place([&](Place& place) {
    return update(place, Purpose::kPause, [&](Mark& mark) {
      if (mark.find_fresh(vm_, digest) != nullptr) return;
      mark.note(
          vm_, {mark.draw_number(static_cast<uint32_t>(digest), place.entry.whole_lock()), digest});
    });
  });
  unlock_unheld();
}

Result<> Fence::check_stream_is_named() {
  ScopedLock lock(mutex_);
  auto names_it = [this](const Place& place) PF_REQUIRES(mutex_) {
    return !is_common_lock(place) && place.last_seen.find_fresh(vm_, stream_) != nullptr;
  };
  const auto full = std::ranges::find_if(places_, [this](const Place& place) {
    return place.file->kind() == Kind::kImage && place.has_refused_write &&
           place.last_seen != Mark();
  });
  if (full == places_.end() || std::ranges::any_of(places_, names_it)) return {};
  return fail(
      "the fence of {} cannot be used: {}. A saved state could then be restored twice. Free some "
      "room on that storage, and try again",
      name_, full->trouble);
}

void Fence::forget_stream() {
  ScopedLock lock(mutex_);
  const uint64_t digest = std::exchange(stream_, 0);
  if (digest == 0) return;
  std::ignore = at_each_place([&](Place& place) -> Result<> {
    // Until a restored guest has run, its streams have the name of the file that it came from.
    if (digest == place.save_to_outdate) return {};
    return update(place, Purpose::kPause, [&](Mark& mark) {
      if (const Mark::Entry* entry = mark.find_fresh(vm_, digest))
        mark.note(vm_, {.number = entry->copy.number});
    });
  });
  unlock_unheld();
}

Result<> Fence::follow_stream(std::span<const std::byte> name) {
  ScopedLock lock(mutex_);
  if (knows_origin_) return {};
  const uint64_t digest = digest_of(name);
  Result<> seen = at_each_place([&](Place& place) -> Result<> {
    const Mark mark = PF_TRY(place.file->look(vm_)).mark;
    const Mark::Entry* entry = mark.find(vm_, {.digest = digest});
    if (entry != nullptr && entry->is_stale != 0) {
      place.entry = OwnEntry(vm_, place.entry.whole_lock());
      place.entry.set_digest(digest);
    }
    return learn(place, mark);
  });
  knows_origin_ = seen.has_value();
  return seen;
}

Result<> Fence::handle_opening() {
  ScopedLock lock(mutex_);
  Result<> noted = at_each_place([this](Place& place) {
    return update(place, Purpose::kRehearsal, [&](Mark& mark) { place.entry.note_opening(mark); });
  });
  unlock_unheld();
  return noted;
}

// It writes nothing: a host that has lost its lock would write late, and pass for fresh.
void Fence::handle_stop() {
  ScopedLock lock(mutex_);
  state_ = std::exchange(is_pausing_, false) ? State::kTaken : State::kStopped;
  unlock_unheld();
}

Result<> Fence::lend_images() {
  ScopedLock lock(mutex_);
  for (Place& place : places_) place.is_lent = place.entry.whole_lock().is_used;
  auto note_loan = [this](Place& place) { return place.is_lent ? note_run_at(place) : Result<>(); };
  Result<> noted = state_ == State::kRunning ? at_each_place(note_loan) : Result<>();
  if (noted) noted = check_not_given_up();
  if (noted) unlock_unheld();
  return noted;
}

void Fence::reclaim_images() {
  ScopedLock lock(mutex_);
  for (Place& place : places_) {
    if (!std::exchange(place.is_lent, false) || state_ == State::kStopped) continue;
    if (Result<> taken = state_ == State::kRunning ? note_run_at(place) : take_at(place); !taken)
      place.note(taken);
    if (state_ == State::kTaken && place.stale_on) state_ = State::kStopped;
  }
  unlock_unheld();
}

void Fence::handle_plug() {
  ScopedLock lock(mutex_);
  if (has_copy_) name_copy_where_missing();
}

std::vector<std::shared_ptr<MarkStore>> Fence::stores_to_renew() {
  ScopedLock lock(mutex_);
  std::vector<std::shared_ptr<MarkStore>> stores;
  for (const Place& place : places_) {
    if (place.file->kind() == Kind::kOwnFile ||
        (state_ == State::kRunning && !place.file->is_file()))
      stores.push_back(place.file);
  }
  return stores;
}

Result<> Fence::renew() {
  // A directory or a Ceph that hangs does so here, where it holds up no other thread.
  for (const std::shared_ptr<MarkStore>& store : stores_to_renew()) std::ignore = store->probe();
  ScopedLock lock(mutex_);
  if (state_ == State::kStopped && awaits_hand_over()) {
    std::ignore = look_at_all();
    unlock_unheld();
  }
  if (state_ != State::kRunning) return {};
  Result<> is_fresh;
  const bool is_open_below = std::ranges::any_of(places_, &Place::is_left_unguarded);
  for (Place& place : places_) {
    const bool is_suspected = std::exchange(place.is_suspected, false);
    if (is_open_below && place.file->kind() == Kind::kBackingImage) {
      std::ignore = look_below(place);
    } else if (is_suspected && place.file->kind() == Kind::kImage) {
      // Under that lock nothing else has run, and the mark has come with a backup.
      if (place.file->lacks_own_qemus_lock()) std::ignore = look_at(place);
    } else if (holds(place)) {
      place.file->doubt();
      if (Result<> noted = note_run_at(place); !noted) place.note(noted);
    }
    if (is_fresh) is_fresh = check_fresh(place);
  }
  unlock_unheld();
  return is_fresh;
}

// Storage that hangs must not hold up a guest's stop, so it is read without the mutex.
bool Fence::suspects_later_run() {
  std::vector<std::pair<std::string, OwnEntry>> images;
  {
    ScopedLock lock(mutex_);
    for (const Place& place : places_) {
      if (state_ == State::kRunning && place.file->kind() == Kind::kImage && !holds(place))
        images.emplace_back(place.file->path(), place.entry);
    }
  }
  std::erase_if(images, [](auto& image) {
    return !image.second.follow(MarkFile(Kind::kImage, image.first).peek());
  });
  if (images.empty()) return false;
  ScopedLock lock(mutex_);
  for (Place& place : places_) place.is_suspected = !holds(place);
  return true;
}

bool Fence::holds_lock_on(Kind kind) {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(places_, [&](const Place& place) PF_REQUIRES(mutex_) {
    return place.file->kind() == kind && place.file->is_file() && holds(place);
  });
}

// A destination is asked to resume until it does, but a source only a few times. So that waits.
Result<> Fence::at_each_place(const std::function<Result<>(Place&)>& step, Access access) {
  auto pass = [&, is_source = is_source_](Place& place) {
    const bool is_below = place.file->kind() == Kind::kBackingImage && access != Access::kFlushes;
    Result<> passed = judge(place, is_below ? look_below(place) : step(place));
    if (!passed && passed.error().kind == kFailed && is_source) passed.error().kind = kPending;
    return passed;
  };
  std::span<Place> rest = places_;
  for (bool has_image = access != Access::kWrites; !has_image && !rest.empty();) {
    Place& place = rest.front();
    PF_TRY(pass(place));
    has_image = place.file->kind() == Kind::kImage && place.file->is_open();
    rest = rest.subspan(1);
  }
  std::vector<Result<>> results(rest.size());
  run_side_by_side(rest.size(), [&](size_t index) { results[index] = pass(rest[index]); });
  for (const Result<>& passed : results) PF_TRY(passed);
  return {};
}

Result<> Fence::look_at_all() {
  Result<> seen = at_each_place([this](Place& place) { return look_at(place); }, Access::kLooks);
  sum_up_troubles();
  return seen;
}

Result<> Fence::take_all() {
  if (state_ != State::kStopped) return {};
  PF_TRY(at_each_place([this](Place& place) { return take_at(place); }));
  state_ = State::kTaken;
  // The VMM may write from now on, unless another QEMU keeps it off the image.
  std::vector<Place*> watched;
  for (Place& place : places_) {
    place.watches_for_writes = place.watches_for_writes && place.saved_at && place.file->is_open();
    if (place.watches_for_writes) watched.push_back(&place);
  }
  run_side_by_side(watched.size(), [&](size_t index) {
    watched[index]->watches_for_writes = watched[index]->file->is_guarded_by_another_qemu(vm_);
  });
  return {};
}

Result<> Fence::note_run() {
  if (state_ != State::kTaken) return {};
  // Once all marks are written, a file system can make them last by one commit.
  PF_TRY(at_each_place([this](Place& place) { return note_run_at(place, Flush::kLater); }));
  auto flush = [](Place& place) {
    Result<> flushed = place.owes_run ? Result<>() : flush_at(place);
    if (!flushed) note_if_run_is_owed(place, /*is_noted=*/false);
    return flushed;
  };
  if (std::ranges::any_of(places_, &Place::owes_flush))
    PF_TRY(at_each_place(flush, Access::kFlushes));
  PF_TRY(check_can_outdate_save());
  for (Place& place : places_) place.save_to_outdate = 0;
  state_ = State::kRunning;
  awaits_start_ = false;
  has_copy_ = true;
  is_booting_ = false;
  is_leaving_ = false;
  return {};
}

// The copy is here already, so nothing can be refused.
void Fence::name_copy_where_missing() {
  has_copy_ = true;
  for (Place& place : places_) {
    if (place.names_copy || place.file->kind() == Kind::kBackingImage) continue;
    if (place.entry.digest() != 0 && state_ != State::kRunning)
      continue;  // Its run will note that.
    Result<> noted = state_ == State::kRunning ? note_run_at(place) : note_pause_at(place);
    if (!noted) place.note(noted);
  }
  unlock_unheld();
}

// A VMM that locks its images itself may unplug one, whose file must not stay open. But it lets go
// of them in a pause, before the mark has the state.
bool Fence::holds(const Place& place) const {
  if (place.file->kind() == Kind::kBackingImage || place.is_lent) return false;
  if (state_ != State::kRunning) return state_ == State::kTaken;
  return place.file->kind() == Kind::kOwnFile || image_locks_ == ImageLocks::kOurs ||
         place.is_left_unguarded || place.owes_run || is_pausing_;
}

bool Fence::awaits_hand_over() const {
  auto is_stale = [](const Place& place) { return place.stale_on.has_value(); };
  return (is_leaving_ || stream_ != 0) && std::ranges::none_of(places_, is_stale);
}

// A source reserves the VM before it stops, so that the pause is no longer for it. A reservation
// would be in the way of a VMM that locks a whole image. The VM's own file is let go of last, so
// whoever gets that finds the others free.
void Fence::unlock_unheld() {
  const bool is_fragile = state_ != State::kRunning && has_copy_ && has_fragile_disks_;
  const bool leaves = awaits_hand_over();
  std::vector<std::function<void()>> slow, rest;
  for (Place& place : places_ | std::views::reverse) {
    const bool needs_none = !(is_fragile || leaves) || place.file->kind() == Kind::kBackingImage ||
                            (!is_fragile && place.entry.whole_lock().is_used);
    const bool reserves = !needs_none && (state_ == State::kStopped || leaves);
    const bool unlocks = !holds(place);
    const bool changes =
        (unlocks && place.file->is_open()) || (place.is_reserved ? needs_none : reserves);
    if (needs_none || reserves) place.is_reserved = reserves;
    (changes && place.file->kind() == Kind::kImage ? slow : rest)
        .emplace_back([=, this, &file = *place.file] {
          if (needs_none) file.end_reservation();
          if (reserves) file.reserve(vm_);
          if (unlocks) file.unlock();
        });
  }
  run_side_by_side(slow.size(), [&](size_t index) { slow[index](); });
  for (const std::function<void()>& step : rest) step();
  sum_up_troubles();
}

// Nothing tells which of the images the hosts share, so all of them have to keep a mark.
void Fence::sum_up_troubles() {
  auto troubled = std::ranges::find_if(places_, [](auto& place) {
    return !place.trouble.empty() && place.file->kind() != Kind::kBackingImage;
  });
  auto fails_to_guard = [this](const Place& place) {
    return (place.file->kind() == Kind::kImage || is_common_lock(place)) && !place.trouble.empty();
  };
  // Only QEMU is known to name all its disks.
  if (own_file_ && image_locks_ == ImageLocks::kTheVmms)
    own_file_->may_go_without(std::ranges::none_of(places_, fails_to_guard));
  bool directory_works = troubled != places_.begin() && places_[0].file->kind() == Kind::kOwnFile;
  why_none_.store(places_.empty()                                 ? std::string(kNoDiskToFence)
                  : !directory_works && troubled != places_.end() ? troubled->trouble
                  : came_unnamed_ ? "its last host shares no mark with this one"
                                  : "");
}

}  // namespace pageferry::fence
