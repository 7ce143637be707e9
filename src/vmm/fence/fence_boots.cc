// What a Fence does for a boot, and for a restore from a file.

#include <algorithm>
#include <ranges>
#include <thread>

#include "base/vm_spec.h"
#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kRefused;
using Kind = MarkStore::Kind;

}  // namespace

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
    // A holder whose watch Ceph has dropped watches again at its next renewal.
    if (place.file->is_open() && place.file->has_lapsed_writer()) met_holders_.insert(1);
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

// A lock on RBD outlasts a VMM that is killed by a whole lease, for which the paused copy would
// stand still. So a boot takes none while the VM is reserved.
Result<> Fence::take_image(const std::string& image) {
  ScopedLock lock(mutex_);
  if (knows_image(image)) return {};
  Place& place = add_image(Kind::kImage, image);
  auto is_reserved = [this, file = place.file] {
    return !file->is_file() && file->probe() && file->is_reserved(vm_);
  };
  if (is_reserved()) {
    state_ = State::kStopped;
    unlock_unheld();
    std::this_thread::sleep_for(kPatienceForHolder);
    if (is_reserved()) return refuse_as_reserved();
  }
  return judge(place, take_at(place));
}

Result<> Fence::take_to_open(const std::string& image) {
  is_booting_ = true;
  if (!image.empty()) PF_TRY(take_image(image));
  return take_to_boot();
}

Result<> Fence::check_opened_disks() {
  ScopedLock lock(mutex_);
  return check_writes_no_base();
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

bool Fence::cannot_tell_of(const Move& departure) {
  probe();
  if (const std::string why = why_none(); !why.empty()) return why != kNoDiskToFence;
  ScopedLock lock(mutex_);
  bool was_left = false;
  for (const Place& place : places_) {
    if (place.file->kind() == Kind::kBackingImage || is_common_lock(place)) continue;
    const Mark& mark = place.last_seen;
    const Mark::Entry* pause = mark.find_pause(vm_);
    if (mark.was_kept_since(vm_, departure.id, departure.began_unix_ms) &&
        (pause == nullptr || !pause->is_of(departure.id)))
      return false;
    was_left |= pause != nullptr || mark.was_left(vm_);
  }
  return was_left;
}

void Fence::handle_boot() {
  ScopedLock lock(mutex_);
  state_ = State::kRunning;
  name_copy_where_missing();
}

Result<> Fence::handle_opening() {
  ScopedLock lock(mutex_);
  Result<> noted = at_each_place([this](Place& place) {
    return update(place, Purpose::kRehearsal, [&](Mark& mark) { place.entry.note_opening(mark); });
  });
  unlock_unheld();
  return noted;
}

}  // namespace pageferry::fence
