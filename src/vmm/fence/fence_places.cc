// The places where a Fence keeps marks: which there are, and which it locks or reserves.

#include <algorithm>
#include <filesystem>
#include <ranges>

#include "base/vm_spec.h"
#include "os/side_by_side.h"
#include "vmm/fence/common_lock.h"
#include "vmm/fence/digest.h"
#include "vmm/fence/domain_store.h"
#include "vmm/fence/fence.h"
#include "vmm/fence/left_image.h"
#include "vmm/fence/own_locks.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kFailed;
using Error::Kind::kPending;
using Kind = MarkStore::Kind;

std::string own_file_in(const std::string& directory, const std::string& name, uint64_t ticket) {
  if (directory.empty()) return "";
  return fmt::format("{}/{}{}", directory, name,
                     ticket != 0 ? fmt::format("@{:016x}", ticket) : "");
}

std::unique_ptr<MarkStore> open_file(Kind kind, const Home& own, uint64_t domain) {
  auto open = [kind](const Home& home) { return std::make_unique<MarkFile>(kind, home.path); };
  if (domain == 0 || kind == Kind::kBackingImage) return open(own);
  auto* last_name = kind == Kind::kOwnFile ? last_name_in_directory : last_name_in_image;
  return std::make_unique<DomainStore>(kind, own, last_name(own.path, domain), open);
}

// The next VMM may want the lock as soon as this one has stopped its guest.
std::shared_ptr<BoundedStore> open_own_file(const Home& own, uint64_t domain) {
  if (own.path.empty()) return nullptr;
  return std::make_shared<BoundedStore>(open_file(Kind::kOwnFile, own, domain),
                                        Patience{.to_let_go = 1s});
}

}  // namespace

Fence::Fence(std::string name, uint64_t ticket, ImageLocks locks, const std::string& directory,
             OpenStore open_other, uint64_t domain)
    : name_(std::move(name)),
      vm_(key_of(name_)),
      domain_(domain),
      image_locks_(locks),
      open_other_(std::move(open_other)),
      own_file_(open_own_file({own_file_in(directory, name_, ticket), vm_}, domain)) {
  if (!own_file_) return;
  own_file_->may_go_without(locks == ImageLocks::kTheVmms);
  places_.push_back({own_file_, OwnEntry(vm_)});
}

// A guest waits for its image files itself. The fence's calls there end when the guest's would.
std::shared_ptr<MarkStore> Fence::open_image(Kind kind, const std::string& path) const {
  std::unique_ptr<MarkStore> other = open_other_ ? open_other_(kind, path, vm_) : nullptr;
  if (other) return std::make_shared<BoundedStore>(std::move(other), Patience());
  return open_file(kind, {path, vm_}, domain_);
}

// A domain's goes by its UUID, since a boot from an old definition may have another name.
std::shared_ptr<MarkStore> Fence::open_base_reservation(const std::string& path) const {
  const uint32_t key = domain_ != 0 ? static_cast<uint32_t>(domain_) : vm_;
  return std::make_shared<BoundedStore>(open_other_(Kind::kBaseReservation, path, key), Patience());
}

// QEMU's own lock keeps a boot off a base only if that is a file.
void Fence::keep_base_reserved(Place& place, bool is_needed) const {
  if (!is_needed) {
    place.file->end_reservation();
    place.base_reservation.reset();
    return;
  }
  if (!place.base_reservation) place.base_reservation = open_base_reservation(place.file->path());
  place.file->reserve(vm_);
  place.base_reservation->reserve(vm_);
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
                      const std::vector<std::string>& backing,
                      const std::vector<std::string>& shared) {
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
  std::erase_if(notes_on_left_images_,
                [](auto& note) { return note.wait_for(0s) == std::future_status::ready; });
  for (const Place& place : places_) {
    if (!knows_disks || place.file->kind() != Kind::kBackingImage || is_among(paths, place) ||
        is_among(backing, place))
      continue;
    notes_on_left_images_.push_back(
        mark_as_left(open_image(Kind::kImage, place.file->path()), vm_, place.last_seen));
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
    place.is_shared = is_among(shared, place);
    if (place.identity == 0 && place.file->kind() == Kind::kImage)
      place.identity = place.file->identity();
  }
  if (own_file_ && image_locks_ == ImageLocks::kTheVmms) use_common_lock(paths.empty());
}

void Fence::await_notes_on_left_images(Instant deadline) {
  ScopedLock lock(mutex_);
  const std::vector<std::shared_future<void>> notes = std::exchange(notes_on_left_images_, {});
  lock.unlock();
  for (const std::shared_future<void>& note : notes) note.wait_until(deadline);
}

void Fence::use_common_lock(bool is_needed) {
  auto is_it = [this](const Place& place) { return is_common_lock(place); };
  if (!is_needed) std::erase_if(places_, is_it);
  if (!is_needed || std::ranges::any_of(places_, is_it)) return;
  const std::filesystem::path own(own_file_->path());
  auto lock = std::make_unique<CommonLock>(own.parent_path(), key_of(own.filename().native()));
  places_.push_back({std::make_shared<BoundedStore>(std::move(lock), Patience()), OwnEntry(vm_)});
}

bool Fence::is_common_lock(const Place& place) const {
  return place.file->kind() == Kind::kOwnFile && place.file != own_file_;
}

void Fence::update_reservations() {
  ScopedLock lock(mutex_);
  unlock_unheld();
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

bool Fence::holds_lock_on(Kind kind) {
  ScopedLock lock(mutex_);
  return std::ranges::any_of(places_, [&](const Place& place) PF_REQUIRES(mutex_) {
    return place.file->kind() == kind && place.file->is_file() && holds(place);
  });
}

bool Fence::holds_any_lock() {
  ScopedLock lock(mutex_);
  return !is_pausing_ &&
         std::ranges::any_of(places_, [](const Place& place) { return place.file->is_open(); });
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

// A VMM that locks its images itself may unplug one, whose file must not stay open. But it lets go
// of them in a pause, before the mark has the state.
bool Fence::holds(const Place& place) const {
  if (place.file->kind() == Kind::kBackingImage || place.is_lent) return false;
  if (state_ != State::kRunning) return state_ == State::kTaken;
  return place.file->kind() == Kind::kOwnFile || image_locks_ == ImageLocks::kOurs ||
         place.is_left_unguarded || place.owes_run || is_pausing_;
}

// A source reserves the VM before it stops, so that the pause is no longer for it. A reservation
// would be in the way of a VMM that locks a whole image. The VM's own file is let go of last, so
// whoever gets that finds the others free.
void Fence::unlock_unheld() {
  const bool is_fragile = state_ != State::kRunning && has_copy_ && has_fragile_disks_;
  const bool leaves = awaits_hand_over();
  std::vector<std::function<void()>> slow, rest;
  const bool keeps_bases = has_copy_ && std::ranges::none_of(places_, [](const Place& place) {
                             return place.stale_on.has_value();
                           });
  for (Place& place : places_ | std::views::reverse) {
    if (place.file->kind() == Kind::kBackingImage && !place.file->is_file()) {
      keep_base_reserved(place, keeps_bases);
      continue;
    }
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
