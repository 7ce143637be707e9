// What a Fence does at one place. The files fence*.cc have the order of these steps.

#include <algorithm>
#include <utility>

#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kFailed;
using Error::Kind::kPending;
using Error::Kind::kRefused;
using Kind = MarkStore::Kind;

}  // namespace

// A VMM may lose its right to open an image that it has open, but not that to the directory.
Result<> Fence::judge(Place& place, const Result<>& step) const {
  PF_TRY(check_fresh(place));
  if (step || step.error().kind == kRefused || step.error().kind == kPending) return step;
  place.note(step);
  place.file->doubt();
  const bool is_shut_out = step.error().kind == Error::Kind::kInvalid && place.names_copy &&
                           place.file->kind() == Kind::kOwnFile;
  if (step.error().kind != kFailed && !is_shut_out) return {};
  return fail("the fence of {} cannot be used: {}. Mend that storage, or unmount it to go without",
              name_, place.trouble);
}

Result<> Fence::look_at(Place& place) const {
  const MarkStore::Look seen = PF_TRY(place.file->look(vm_));
  PF_TRY(learn(place, seen.mark));
  if (seen.holder == MarkStore::Holder::kAnotherVmm) return refuse_as_locked(place);
  if (!place.entry.has_rival(seen.mark)) return {};
  if (seen.holder == MarkStore::Holder::kAReader && !place.names_copy) {
    return fail(
        kRefused,
        "{} would run twice if it runs elsewhere, which a reader's lock on all of {} hides. "
        "Try again once that reader, such as a backup, has ended",
        name_, place.file->path());
  }
  return seen.is_writable ? Result<>() : fail("{} cannot be written", place.file->path());
}

Result<> Fence::look_below(Place& place) const {
  return learn_below(place, PF_TRY(place.file->look(vm_)).mark);
}

Result<> Fence::learn_below(Place& place, const Mark& mark) const {
  if (!place.first_seen) place.first_seen = mark.only_copies();
  return learn(place, mark);
}

// A mark that takes no write holds nobody up, unless another copy's fate hangs on that write.
Result<> Fence::update(Place& place, Purpose purpose,
                       const std::function<void(Mark&)>& change) const {
  PF_TRY(lock(place));
  MarkStore::Turn turn = PF_TRY(place.file->await_turn());
  const Mark found = PF_TRY(place.file->read());
  PF_TRY(learn(place, found));
  if (purpose == Purpose::kRehearsal) PF_TRY(check_no_other_lock(place, found));
  const bool matters = purpose == Purpose::kPause ? place.names_copy : place.entry.has_rival(found);
  Mark mark = found;
  change(mark);
  if (mark != found) place.entry.replace_if_dropped(mark);
  place.owes_flush |= purpose == Purpose::kRun && (matters || place.file->has_lapsed_writer());
  place.has_refused_write = false;
  if (mark != found || place.owes_flush || (matters && purpose != Purpose::kRun)) {
    Result<> written = place.file->write(mark);
    place.has_refused_write = !written && written.error().kind != kFailed;
    if (!written && matters && !may_go_without_room(place, purpose)) written.error().kind = kFailed;
    PF_TRY(written);
  }
  turn.reset();
  if (purpose != Purpose::kRun) PF_TRY(flush_at(place));
  // Without a mark, nothing shows that there is room for one by now.
  if (Result<> sound = place.file->check_is_sound(); !sound || mark != Mark()) place.note(sound);
  return learn(place, mark);
}

// A full XFS refuses even to rewrite an attribute, while a guest on a preallocated image needs no
// room. Its locks still work, so they stand in for the mark until renew() can write that. A copy
// that has been handed the VM may always go on. A boot may not if it could leave another copy
// fresh: a saved state, or a stopped guest whose QEMU does not lock the image.
bool Fence::may_go_without_room(const Place& place, Purpose purpose) const {
  if (image_locks_ != ImageLocks::kTheVmms || place.file->kind() != Kind::kImage ||
      !place.file->is_file() || !place.file->check_is_sound())
    return false;
  if (!is_booting_ || purpose == Purpose::kPause) return true;
  const bool has_opened_it = place.identity != 0;  // Only then does set_disks() name it.
  return place.last_seen.find_pause(vm_) == nullptr &&
         (!has_opened_it || place.file->is_guarded_by_qemu());
}

// The mark is written back as it is. Storage whose writes hang then holds this copy up here, before
// it has made the others stale anywhere.
Result<> Fence::take_at(Place& place) const {
  return update(place, Purpose::kRehearsal, [](Mark&) {});
}

Result<> Fence::note_pause_at(Place& place) const {
  return update(place, Purpose::kPause, [&](Mark& mark) { place.entry.note_pause(mark); });
}

Result<> Fence::flush_at(Place& place) {
  if (place.owes_flush) PF_TRY(place.file->flush());
  place.owes_flush = false;
  return {};
}

Result<> Fence::end_former_name_at(Place& place) {
  return std::exchange(place.has_former_name, false) ? place.file->end_former_name() : Result<>();
}

void Fence::note_if_run_is_owed(Place& place, bool is_noted) {
  place.owes_run = !is_noted && place.owes_flush;
  if (place.owes_run && place.file->is_file()) touch(place.file->path());  // For paused copies.
}

Result<> Fence::note_run_at(Place& place, Flush flush) const {
  Result<> noted = update(place, Purpose::kRun, [&](Mark& mark) {
    place.entry.note_run(mark);
    if (place.is_lent) mark.note_loan(vm_);
  });
  if (noted && domain_ != 0) {
    const Result<bool> is_renamed = place.file->note_run_under_this_name(place.is_shared);
    place.has_former_name = is_renamed == true;
    if (!is_renamed) noted = std::unexpected(is_renamed.error());
  }
  if (noted && flush == Flush::kAtOnce) noted = flush_at(place);
  if (noted && flush == Flush::kAtOnce) noted = end_former_name_at(place);
  note_if_run_is_owed(place, noted.has_value());
  // Locks that appear later are another QEMU's.
  if (image_locks_ == ImageLocks::kTheVmms && place.file->kind() == Kind::kImage &&
      place.file->is_open() && !place.is_left_unguarded)
    place.is_left_unguarded = !place.file->is_guarded_by_qemu();
  return noted;
}

Result<> Fence::lock(Place& place) const {
  auto is_held = [](const Result<>& locked) { return !locked && locked.error().kind == kRefused; };
  Result<> locked = place.file->lock(vm_, /*beside_a_reader=*/false);
  if (!is_held(locked)) return locked;
  Result<> looked = look_at(place);
  if (!looked && looked.error().kind != Error::Kind::kNotFound) return looked;
  locked = place.file->lock(vm_, /*beside_a_reader=*/true);
  return is_held(locked) ? refuse_as_locked(place) : locked;
}

// Others may write an image that is shared, and a destination a fragile one as it tries to take it.
void Fence::note_time_at(Place& place, Mark& mark, uint64_t digest) const {
  place.watches_for_writes = image_locks_ == ImageLocks::kTheVmms && place.is_exclusive &&
                             place.file->kind() == Kind::kImage && !has_fragile_disks_;
  place.saved_at =
      place.watches_for_writes ? time_of_last_change(place.file->path()) : std::nullopt;
  if (place.saved_at) mark.note_image_time(vm_, digest, *place.saved_at);
}

// A copy stays stale until an operator removes the mark.
Result<> Fence::learn(Place& place, const Mark& mark) const {
  Move move = move_.load();
  if (place.file->kind() == Kind::kBackingImage) move.began_unix_ms = 0;  // It names no state.
  place.entry.set_move(move);
  const bool was_removed = mark.latest(vm_) == nullptr && !mark.is_full();
  const bool shows_run = place.entry.follow(mark) ||
                         (place.first_seen && mark.shows_run_since(vm_, *place.first_seen));
  if (!place.watches_for_writes || was_removed) {
    place.saved_at.reset();
  } else if (!place.saved_at) {
    place.saved_at = mark.find_image_time(vm_, place.entry.digest());
  }
  place.was_written =
      !shows_run && place.saved_at && was_written_after(place.file->path(), *place.saved_at);
  if (shows_run || place.was_written) {
    place.stale_on = place.file->file_system();
  } else if (place.stale_on && (was_removed || place.entry.is_cleared_by(mark)) &&
             place.stale_on == place.file->file_system()) {
    place.stale_on.reset();
  }
  place.names_copy = place.entry.is_in(mark);
  place.last_seen = mark;
  return check_fresh(place);
}

Result<> Fence::check_fresh(const Place& place) const {
  if (!place.stale_on) return {};
  if (place.was_written) {
    return fail(kRefused,
                "{} would run twice: this copy is stale, since {} has been written after the VM "
                "was paused",
                name_, place.file->path());
  }
  return fail(kRefused,
              "{} would run twice: this copy is stale, since the mark of {} shows a later run",
              name_, place.file->path());
}

// A VMM that runs the VM may have another lock in place of the VM's. A copy that the mark names
// need not care, since that run has made it stale.
Result<> Fence::check_no_other_lock(const Place& place, const Mark& mark) const {
  if (place.names_copy || place.file->kind() != Kind::kImage || !place.entry.has_rival(mark))
    return {};
  if (mark.find_fresh(vm_, Copy::kLentLock) != nullptr) {
    return fail(kRefused,
                "{} would run twice: the mark of {} says that another VMM is resuming it. If that "
                "one has died, remove the mark",
                name_, place.file->path());
  }
  const Mark copies = mark.only_copies();
  const Mark::Entry* latest = copies.latest(vm_);
  const WholeLock found = place.file->whole_lock(vm_);
  const bool is_anothers =
      found.is_used
          ? !found.is_the_vmms && latest != nullptr && latest->whole_lock().is_the_vmms
          : image_locks_ == ImageLocks::kTheVmms && place.file->is_guarded_by_another_qemu(vm_);
  return is_anothers ? refuse_as_locked(place) : Result<>();
}

Result<> Fence::check_none_reserved() const {
  auto is_reserved = [this](const Place& place) {
    return place.file->is_open() && place.file->is_reserved(vm_);
  };
  if (std::ranges::any_of(places_, is_reserved)) return refuse_as_reserved();
  return check_writes_no_base();
}

// QEMU opens a base as it does a top image. Only set_disks() tells them apart, and notes
// identities.
Result<> Fence::check_writes_no_base() const {
  for (const Place& place : places_) {
    if (place.file->kind() != Kind::kImage || place.identity == 0 || place.file->is_file())
      continue;
    const std::shared_ptr<MarkStore> overlays = open_base_reservation(place.file->path());
    if (Result<> read = overlays->probe(); !read && read.error().kind == kFailed)
      return fail("the fence of {} cannot be used: {}", name_, read.error().message);
    if (!overlays->is_reserved_as_base() && !place.file->is_reserved_as_base()) continue;
    return fail(kRefused,
                "{} would run twice: another VMM has it on an overlay above {}. Start it from its "
                "present definition, or end that VMM first",
                name_, place.file->path());
  }
  return {};
}

Result<> Fence::refuse_as_reserved() const {
  return fail(kRefused,
              "{} would run twice: another VMM has it stopped or paused, and a boot would cost "
              "that copy its memory or damage its images. Let its move end, or end that VMM first",
              name_);
}

Result<> Fence::refuse_as_locked(const Place& place) const {
  return fail(place.names_copy ? kPending : kRefused,
              "{} would run twice: another VMM has locked {}", name_, place.file->path());
}

}  // namespace pageferry::fence
