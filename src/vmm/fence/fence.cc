#include "vmm/fence/fence.h"

#include <sys/random.h>
#include <unistd.h>

#define XXH_INLINE_ALL  // A VMM need not link that library for this.
#include <xxhash.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <thread>

#include "os/wait.h"

namespace pageferry::fence {
namespace {

using Error::Kind::kPending;
using Error::Kind::kRefused;
using Kind = MarkFile::Kind;

constexpr char kUsualDirectory[] = "/var/lib/pageferry-fence";
// NFS frees the locks of a host that it has lost after 90 s.
constexpr Duration kPatienceOfAFreshCopy = 120s;

// Never 0, which stands for none.
uint64_t digest_of(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

// A VMM's sandbox may deny random numbers, and the time does nearly as well.
uint64_t draw_pause() {
  uint64_t number = now().time_since_epoch() / 1ns;
  std::ignore = ::getrandom(&number, sizeof number, 0);
  return number | 1;
}

}  // namespace

std::string find_directory() {
  if (const char* named = ::secure_getenv("PAGEFERRY_FENCE")) return named;
  return ::access(kUsualDirectory, F_OK) != 0 && errno == ENOENT ? "" : kUsualDirectory;
}

Fence::Fence(std::string name, uint64_t ticket, ImageLocks locks, const std::string& directory)
    : name_(std::move(name)),
      vm_(static_cast<uint32_t>(digest_of(std::as_bytes(std::span(name_))))),
      image_locks_(locks) {
  if (directory.empty()) return;
  std::string suffix = ticket != 0 ? fmt::format("@{:016x}", ticket) : "";
  places_.push_back({MarkFile(Kind::kOwnFile, fmt::format("{}/{}{}", directory, name_, suffix))});
}

void Fence::set_disks(const std::vector<std::string>& paths) {
  ScopedLock lock(mutex_);
  std::erase_if(places_, [&](const Place& place) {
    return place.file.kind() == Kind::kImage && std::ranges::count(paths, place.file.path()) == 0;
  });
  // Under a second name a file would be found locked, by ourselves.
  for (const std::string& path : paths) {
    auto is_it = [&](const Place& place) {
      std::error_code error;
      return place.file.path() == path ||
             std::filesystem::equivalent(place.file.path(), path, error);
    };
    if (std::ranges::none_of(places_, is_it)) places_.push_back({MarkFile(Kind::kImage, path)});
  }
}

void Fence::probe() {
  ScopedLock lock(mutex_);
  for (Place& place : places_) place.note(place.file.probe());
  sum_up_troubles();
}

// The pause is noted before the VM stops, or a boot could come between the two and not see it.
Result<> Fence::begin_pause() {
  ScopedLock lock(mutex_);
  if (state_ == State::kTaken) note_run();
  if (state_ == State::kRunning) forget_copy();
  // A VM that has not run since its last pause is still that copy, and stale if that one is.
  Result<> is_fresh = copy_ ? check_all() : Result<>();
  if (is_fresh) {
    const Copy last = copy_;
    forget_copy();
    is_fresh = note_pause();
    if (!is_fresh) {
      forget_copy();
      copy_ = last;
    }
  }
  unlock_unheld();
  return is_fresh;
}

Result<> Fence::handle_saved(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  copy_.digest = digest_of(state);
  Result<> is_fresh = note_pause();
  state_ = State::kStopped;
  unlock_unheld();
  return is_fresh;
}

Result<> Fence::expect(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  forget_copy();
  copy_.digest = digest_of(state);
  return look_at_all();
}

Result<> Fence::check() {
  ScopedLock lock(mutex_);
  return state_ == State::kStopped ? look_at_all() : Result<>();
}

Result<> Fence::take() {
  for (Instant deadline = now() + kPatienceOfAFreshCopy;;) {
    Result<> taken = try_to_take();
    if (taken || taken.error().kind != kPending || now() >= deadline) return taken;
    std::this_thread::sleep_for(10ms);
  }
}

Result<> Fence::try_to_take() {
  ScopedLock lock(mutex_);
  if (state_ == State::kRunning) forget_copy();  // The pause has failed before the VM stopped.
  if (state_ != State::kStopped) return {};
  Result<> is_fresh = check_all();
  if (is_fresh) state_ = State::kTaken;
  unlock_unheld();
  return is_fresh;
}

void Fence::let_go() {
  ScopedLock lock(mutex_);
  if (state_ == State::kTaken) state_ = State::kStopped;
  unlock_unheld();
}

Result<> Fence::start() {
  ScopedLock lock(mutex_);
  Result<> is_fresh = state_ == State::kStopped ? check_all() : Result<>();
  if (is_fresh && state_ != State::kRunning) note_run();
  unlock_unheld();
  return is_fresh;
}

void Fence::handle_start() {
  ScopedLock lock(mutex_);
  if (state_ != State::kTaken) return;
  note_run();
  unlock_unheld();
}

void Fence::handle_boot() {
  ScopedLock lock(mutex_);
  note_run();
  unlock_unheld();
}

void Fence::handle_stop() {
  ScopedLock lock(mutex_);
  state_ = State::kStopped;
  unlock_unheld();
}

void Fence::handle_plug() {
  ScopedLock lock(mutex_);
  if (state_ != State::kRunning || copy_) return;  // The VM's own pause must stay fresh.
  for (Place& place : places_) {
    if (!place.has_noted_run) note_run_at(place);
  }
  unlock_unheld();
}

// A VMM that locks its images itself may unplug one, whose file must not stay open.
bool Fence::holds(const Place& place) const {
  if (state_ != State::kRunning) return state_ == State::kTaken;
  return place.file.kind() == Kind::kOwnFile || image_locks_ == ImageLocks::kOurs;
}

// Such a VMM has kept its locks through any stop that was not for a move.
bool Fence::matters_for_start(const Place& place) const {
  return place.file.kind() == Kind::kOwnFile || image_locks_ == ImageLocks::kOurs ||
         !place.has_noted_run || copy_;
}

Result<> Fence::visit(Place& place, const std::function<Result<>(Mark&)>& change) {
  Result<> locked = place.file.lock(vm_);
  if (!locked && locked.error().kind == kRefused) {
    PF_TRY(look_at(place));
    locked = place.file.lock(vm_);  // The holder has just let go, or else the mark cannot be read.
    if (!locked && locked.error().kind == kRefused)
      return refuse_as_locked(place.has_named_copy ? kPending : kRefused, place);
  }
  auto use_storage = [&]() -> Result<> {
    PF_TRY(locked);
    const Mark found = PF_TRY(place.file.read());
    Mark mark = found;
    PF_TRY(change(mark));
    return mark == found ? place.file.check_is_sound() : place.file.write(mark);
  };
  Result<> used = use_storage();
  if (!used && used.error().kind == kRefused) return used;
  place.note(used);
  return {};
}

Result<> Fence::refuse_as_locked(Error::Kind kind, const Place& place) const {
  return fail(kind, "{} would run twice: another VMM has locked {}", name_, place.file.path());
}

Result<> Fence::look_at(Place& place) {
  Result<MarkFile::Look> seen = place.file.look(vm_);
  if (!seen) {
    place.trouble = seen.error().message;
    return {};
  }
  PF_TRY(check_fresh(place, seen->mark));
  if (!seen->is_locked) return {};
  return refuse_as_locked(seen->mark.names(vm_, copy_) ? kPending : kRefused, place);
}

Result<> Fence::look_at_all() {
  for (Place& place : places_) {
    if (matters_for_start(place)) PF_TRY(look_at(place));
  }
  sum_up_troubles();
  return {};
}

Result<> Fence::check_fresh(Place& place, const Mark& mark) const {
  if (mark.is_stale(vm_, copy_, place.has_named_copy))
    return fail(kRefused,
                "{} would run twice: this copy is stale, since the mark of {} shows a later run",
                name_, place.file.path());
  place.has_named_copy |= mark.names(vm_, copy_);
  return {};
}

Result<> Fence::check_all() {
  for (Place& place : places_) {
    if (!matters_for_start(place)) continue;
    PF_TRY(visit(place, [&](Mark& mark) PF_REQUIRES(mutex_) { return check_fresh(place, mark); }));
  }
  return {};
}

Result<> Fence::note_pause() {
  if (copy_.pause == 0) copy_.pause = draw_pause();
  for (Place& place : places_) {
    auto add_pause = [&](Mark& mark) PF_REQUIRES(mutex_) -> Result<> {
      PF_TRY(check_fresh(place, mark));
      mark.note_pause(vm_, copy_);
      return {};
    };
    PF_TRY(visit(place, add_pause));
  }
  return {};
}

void Fence::note_run() {
  for (Place& place : places_) {
    if (matters_for_start(place)) note_run_at(place);
  }
  forget_copy();
  state_ = State::kRunning;
}

void Fence::note_run_at(Place& place) {
  std::ignore = visit(place, [&](Mark& mark) PF_REQUIRES(mutex_) {
    mark.note_run(vm_, copy_);
    return Result<>();
  });
  place.has_noted_run = true;
}

void Fence::forget_copy() {
  copy_ = {};
  for (Place& place : places_) place.has_named_copy = false;
}

void Fence::unlock_unheld() {
  for (Place& place : places_) {
    if (!holds(place)) place.file.unlock();
  }
  sum_up_troubles();
}

// Nothing tells which of the images the hosts share, so all of them have to keep a mark.
void Fence::sum_up_troubles() {
  auto troubled = std::ranges::find_if(places_, [](auto& place) { return !place.trouble.empty(); });
  bool directory_works = troubled != places_.begin() && places_[0].file.kind() == Kind::kOwnFile;
  why_none_.store(places_.empty() ? "it has no disk image, and there is no fence directory"
                  : directory_works || troubled == places_.end() ? ""
                                                                 : troubled->trouble);
}

}  // namespace pageferry::fence
