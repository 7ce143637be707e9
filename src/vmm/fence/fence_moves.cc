// What a Fence does at both ends of a move, and for the VMM's own streams.

#include <algorithm>
#include <utility>

#include "vmm/fence/digest.h"
#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kPending;
using Kind = MarkStore::Kind;

}  // namespace

// The copy needs its entry before the VM stops, or a boot could come between the two unseen.
// It is written even if it is there, so that storage whose writes hang finds the VM running.
Result<> Fence::begin_pause() {
  await_remote_images();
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
  return seen ? check_below_as_saved(digest) : seen;
}

// Nothing, unless there are backing images and each has been read. An image that names the state
// `saved_above` was no base as that was saved, but has got an overlay since, as in a revert.
std::optional<uint32_t> Fence::count_copies_below(uint64_t saved_above) const {
  std::optional<uint32_t> sum;
  for (const Place& place : places_) {
    if (place.file->kind() != Kind::kBackingImage) continue;
    if (!place.first_seen) return {};
    if (place.first_seen->find(vm_, {.digest = saved_above}) != nullptr) continue;
    sum = sum.value_or(0) + place.first_seen->count_copies(vm_);
  }
  return sum;
}

// This VMM may have first read the backing images only after a boot on one. If it read them before
// the save, it has seen any such boot for itself, and they need not be the source's files.
Result<> Fence::check_below_as_saved(uint64_t digest) {
  const std::optional<uint32_t> found = count_copies_below(digest);
  auto knew_fewer = [&](const Place& top) {
    const bool came_first = top.probed && !top.probed->find_below(vm_, digest);
    const std::optional<uint32_t> known = top.last_seen.find_below(vm_, digest);
    return top.file->kind() == Kind::kImage && known && known < found && !came_first;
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

// Without this, the mark would look as if the VM had gone to a host that has no fence.
void Fence::handle_resumed() {
  ScopedLock lock(mutex_);
  if (state_ != State::kTaken) return;
  std::ignore = at_each_place([this](Place& place) -> Result<> {
    if (!place.names_copy || place.entry.digest() == 0) return {};
    return update(place, Purpose::kPause, [this](Mark& mark) { mark.note_stopped(vm_); });
  });
}

void Fence::handle_ending() {
  if (is_leaving_.exchange(false)) update_reservations();
}

void Fence::handle_arrival() {
  ScopedLock lock(mutex_);
  if (state_ == State::kRunning) return;
  state_ = State::kStopped;
  name_copy_where_missing();
}

// A host whose fence fails must still be able to save its guests.
void Fence::note_stream(std::span<const std::byte> name, bool is_to_file) {
  ScopedLock lock(mutex_);
  const uint64_t digest = stream_ = digest_of(name);
  const std::optional<uint32_t> below = is_to_file ? count_copies_below() : std::nullopt;
  std::ignore = at_each_place([&](Place& place) {
    return update(place, Purpose::kPause, [&](Mark& mark) {
      if (mark.find_fresh(vm_, digest) != nullptr) return;
      mark.note_stream(vm_, digest, place.entry.whole_lock(), is_to_file);
      if (below && place.file->kind() == Kind::kImage) mark.note_below(vm_, digest, *below);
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
  if (seen) seen = check_below_as_saved(digest);
  knows_origin_ = seen.has_value();
  return seen;
}

bool Fence::awaits_hand_over() const {
  auto is_stale = [](const Place& place) { return place.stale_on.has_value(); };
  return (is_leaving_ || stream_ != 0) && std::ranges::none_of(places_, is_stale);
}

}  // namespace pageferry::fence
