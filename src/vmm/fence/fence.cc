// How a Fence checks, takes, starts and stops a copy.

#include "vmm/fence/fence.h"

#include <algorithm>
#include <utility>

#include "os/poll_until.h"
#include "os/side_by_side.h"
#include "os/wait.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kRefused;
using Kind = MarkStore::Kind;

// NFS frees the locks of a host that it has lost after 90 s.
constexpr Duration kPatienceOfAFreshCopy = 120s;
constexpr Duration kBetweenTries = 10ms;

}  // namespace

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

// It writes nothing: a host that has lost its lock would write late, and pass for fresh.
void Fence::handle_stop() {
  ScopedLock lock(mutex_);
  state_ = std::exchange(is_pausing_, false) ? State::kTaken : State::kStopped;
  unlock_unheld();
}

void Fence::handle_guest_end() {
  {
    ScopedLock lock(mutex_);
    auto is_stale = [](const Place& place) { return place.stale_on.has_value(); };
    if (state_ == State::kRunning && !is_pausing_ && std::ranges::none_of(places_, is_stale)) {
      state_ = State::kTaken;
      awaits_start_ = has_kept_locks_ = true;
      return;
    }
  }
  handle_stop();
}

// A boot that waits may have no entry, so a run under another name shows only in the record of
// names.
void Fence::doubt_if_booting() {
  if (!is_booting_ || domain_ == 0) return;
  for (Place& place : places_) place.file->doubt();
}

Result<> Fence::look_at_all() {
  doubt_if_booting();
  Result<> seen = at_each_place([this](Place& place) { return look_at(place); }, Access::kLooks);
  sum_up_troubles();
  return seen;
}

Result<> Fence::take_all() {
  if (state_ != State::kStopped) return {};
  has_kept_locks_ = false;
  doubt_if_booting();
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
  // To every other VMM, the guest has never stopped.
  if (std::exchange(has_kept_locks_, false)) {
    state_ = State::kRunning;
    awaits_start_ = false;
    return {};
  }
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
  // This strands a source under another name, so it comes after all else that can hang or fail.
  if (std::ranges::any_of(places_, &Place::has_former_name))
    PF_TRY(at_each_place(end_former_name_at, Access::kFlushes));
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

}  // namespace pageferry::fence
