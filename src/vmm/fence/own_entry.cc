#include "vmm/fence/own_entry.h"

#include <sys/random.h>

#include <tuple>
#include <utility>

#include "os/wait.h"

namespace pageferry::fence {
namespace {

uint64_t unix_ms_now() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

}  // namespace

bool OwnEntry::follow(const Mark& mark) {
  if (mark.find(vm_, {.number = drawn_}) != nullptr) {
    copy_ = {.number = std::exchange(drawn_, 0)};
    first_named_in_.reset();
  }
  const Mark::Entry* entry = find_in(mark);
  // A state that it does not name was saved without this mark, unless another has been since.
  if (entry == nullptr && copy_.number == 0 && copy_.digest != 0 && move_.began_unix_ms != 0)
    return mark.shows_save_since(vm_, move_.began_unix_ms);
  if (entry == nullptr)
    return first_named_in_ && mark.is_full() && mark.has_gained(vm_, *first_named_in_);
  // From now on a later copy with the same state is not taken for this one.
  copy_.number = entry->copy.number;
  if (copy_.digest == 0) copy_.digest = entry->copy.digest;
  if (!first_named_in_) first_named_in_ = mark;
  whole_lock_.is_used |= entry->whole_lock().is_used;
  whole_lock_.is_the_vmms |= entry->whole_lock().is_the_vmms;
  return entry->is_stale != 0 && !is_cleared_by(mark);
}

bool OwnEntry::is_cleared_by(const Mark& mark) const {
  return copy_.number != 0 &&
         mark.is_followed_only_by(vm_, copy_.number, move_.attempt_that_never_ran);
}

const Mark::Entry* OwnEntry::find_in(const Mark& mark) const {
  return copy_.number != 0 ? mark.find(vm_, copy_) : mark.find_saved(vm_, copy_.digest, move_.id);
}

bool OwnEntry::has_rival(const Mark& mark) const {
  Mark after_a_run = mark;
  after_a_run.make_stale_but(vm_, copy_.digest == 0 ? copy_.number : 0);
  return after_a_run != mark;
}

// With an entry each, a supervisor's refused boots would push the only copy out.
void OwnEntry::note_opening(Mark& mark) {
  if (is_in(mark)) return;
  const Mark::Entry* shared = mark.find_fresh(vm_, Copy::kOpenedDisks);
  if (shared == nullptr) return add(mark, Copy::kOpenedDisks);
  drawn_ = shared->copy.number;
}

// An entry with a digest is left to whoever else has that state.
void OwnEntry::note_pause(Mark& mark) {
  const bool is_new_here = !is_in(mark);
  if (is_new_here) mark.note_time_of_entry(vm_, unix_ms_now());
  if (is_new_here || copy_.digest != 0) add(mark, 0);
}

// Only a new entry can have the move's id.
void OwnEntry::note_save(Mark& mark, uint64_t digest) {
  add(mark, digest, move_.id);
  mark.note_time_of_save(vm_, unix_ms_now());
}

// A copy whose stale entry has been dropped knows of a run only by a later entry. So a run that
// makes another copy stale always adds one.
void OwnEntry::note_run(Mark& mark) {
  const bool is_new_here = !is_in(mark);
  if (!is_new_here && copy_.digest == 0 && !has_rival(mark)) return;
  if (is_new_here || copy_.digest == Copy::kOpenedDisks)
    mark.note_time_of_entry(vm_, unix_ms_now());
  // Its source may keep no fence, and can still send the same state elsewhere.
  if (copy_.digest != 0)
    mark.note(vm_, {copy_.number != 0 ? copy_.number : draw_number(mark, move_.id), copy_.digest});
  mark.make_stale_but(vm_, 0);
  add(mark, 0, copy_.digest != 0 ? move_.resuming_attempt : 0);
}

void OwnEntry::replace_if_dropped(Mark& mark) {
  if (first_named_in_ && !is_in(mark) && mark.find(vm_, {.number = drawn_}) == nullptr)
    add(mark, copy_.digest);
}

// A VMM's sandbox may deny random numbers, and the time does nearly as well.
uint64_t OwnEntry::draw_number(const Mark& mark, uint64_t id) const {
  auto random = static_cast<uint32_t>(now().time_since_epoch() / 1ns);
  std::ignore = ::getrandom(&random, sizeof random, 0);
  return mark.draw_number(random, whole_lock_, id);
}

void OwnEntry::add(Mark& mark, uint64_t digest, uint64_t id) {
  drawn_ = draw_number(mark, id);
  mark.note(vm_, {drawn_, digest});
}

}  // namespace pageferry::fence
