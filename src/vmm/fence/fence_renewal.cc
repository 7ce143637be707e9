// How a Fence keeps its locks while the VM runs.

#include <algorithm>
#include <utility>

#include "os/side_by_side.h"
#include "vmm/fence/fence.h"

namespace pageferry::fence {
namespace {

using Kind = MarkStore::Kind;

}  // namespace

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
    if (place.file->kind() == Kind::kOwnFile || !place.file->is_file())
      stores.push_back(place.file);
    if (place.base_reservation) stores.push_back(place.base_reservation);
  }
  return stores;
}

// If Ceph hangs, the wait is spent here, and the step that then needs the mutex fails at once.
void Fence::await_remote_images() {
  std::vector<std::shared_ptr<MarkStore>> stores = stores_to_renew();
  std::erase_if(stores, [](auto& store) { return store->is_file(); });
  run_side_by_side(stores.size(), [&](size_t index) { std::ignore = stores[index]->probe(); });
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
    if (place.file->kind() == Kind::kBackingImage && !place.file->is_file()) {
      // No lock of QEMU's guards it. It has just been read.
      if (const Result<Mark> mark = place.file->read()) std::ignore = learn_below(place, *mark);
    } else if (is_open_below && place.file->kind() == Kind::kBackingImage) {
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

}  // namespace pageferry::fence
