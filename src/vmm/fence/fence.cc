#include "vmm/fence/fence.h"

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
constexpr Duration kBetweenTries = 10ms;

// Never 0, which stands for none.
uint64_t digest_of(std::span<const std::byte> bytes) {
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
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
  places_.push_back(
      {MarkFile(Kind::kOwnFile, fmt::format("{}/{}{}", directory, name_, suffix)), OwnEntry(vm_)});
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
    if (std::ranges::none_of(places_, is_it))
      places_.push_back({MarkFile(Kind::kImage, path), OwnEntry(vm_)});
  }
}

void Fence::probe() {
  ScopedLock lock(mutex_);
  for (Place& place : places_) place.note(place.file.probe());
  sum_up_troubles();
}

// The copy needs its entry before the VM stops, or a boot could come between the two unseen.
Result<> Fence::begin_pause() {
  ScopedLock lock(mutex_);
  const bool runs = state_ != State::kStopped;
  Result<> noted = at_each_place([&](Place& place) {
    if (runs) return note_run_at(place);
    return update(place, [&](Mark& mark) { place.entry.note_pause(mark); });
  });
  unlock_unheld();
  return noted;
}

Result<> Fence::handle_saved(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  const uint64_t digest = digest_of(state);
  Result<> noted = at_each_place([&](Place& place) {
    return update(place, [&](Mark& mark) { place.entry.note_save(mark, digest); });
  });
  if (noted) {
    for (Place& place : places_) place.entry.set_digest(digest);
  }
  state_ = State::kStopped;
  unlock_unheld();
  return noted;
}

Result<> Fence::expect(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  const uint64_t digest = digest_of(state);
  for (Place& place : places_) {
    place = {.file = std::move(place.file), .entry = OwnEntry(vm_), .trouble = place.trouble};
    place.entry.set_digest(digest);
  }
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
    std::this_thread::sleep_for(kBetweenTries);
  }
}

Result<> Fence::try_to_take() {
  ScopedLock lock(mutex_);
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
  if (state_ == State::kTaken) state_ = State::kStopped;
  unlock_unheld();
}

Result<> Fence::start() {
  ScopedLock lock(mutex_);
  Result<> started = take_all();
  if (started) started = note_run();
  unlock_unheld();
  return started;
}

void Fence::handle_start() {
  for (;; std::this_thread::sleep_for(kBetweenTries)) {
    ScopedLock lock(mutex_);
    const bool is_over = !check_not_given_up() || note_run();
    unlock_unheld();
    if (is_over) return;
  }
}

void Fence::handle_boot() {
  ScopedLock lock(mutex_);
  state_ = State::kRunning;
  note_run_where_missing();
}

// It writes nothing: a host that has lost its lock would write late, and pass for fresh.
void Fence::handle_stop() {
  ScopedLock lock(mutex_);
  state_ = State::kStopped;
  unlock_unheld();
}

bool Fence::lend_images() {
  ScopedLock lock(mutex_);
  lends_images_ |= !is_given_up_ && std::ranges::any_of(places_, [](const Place& place) {
    return place.file.kind() == Kind::kImage && place.file.is_open();
  });
  unlock_unheld();
  return lends_images_;
}

void Fence::reclaim_images(bool started) {
  ScopedLock lock(mutex_);
  lends_images_ = false;
  if (!started) state_ = State::kStopped;
  for (Place& place : places_) {
    if (holds(place) && !place.file.is_open()) place.note(place.file.lock(vm_));
  }
  unlock_unheld();
}

void Fence::handle_plug() {
  ScopedLock lock(mutex_);
  if (state_ == State::kRunning) note_run_where_missing();
}

Result<> Fence::at_each_place(const std::function<Result<>(Place&)>& step) {
  for (Place& place : places_) PF_TRY(judge(place, step(place)));
  return {};
}

Result<> Fence::judge(Place& place, const Result<>& step) const {
  PF_TRY(check_fresh(place));
  if (step || step.error().kind == kRefused || step.error().kind == kPending) return step;
  place.note(step);
  return {};
}

Result<> Fence::look_at(Place& place) const {
  const MarkFile::Look seen = PF_TRY(place.file.look(vm_));
  PF_TRY(learn(place, seen.mark));
  return seen.is_locked ? refuse_as_locked(place) : Result<>();
}

Result<> Fence::update(Place& place, const std::function<void(Mark&)>& change,
                       bool rehearses) const {
  PF_TRY(lock(place));
  const MarkFile::Turn turn = PF_TRY(place.file.await_turn());
  const Mark found = PF_TRY(place.file.read());
  PF_TRY(learn(place, found));
  Mark mark = found;
  change(mark);
  if (mark != found || (rehearses && place.entry.has_rival(found))) PF_TRY(place.file.write(mark));
  place.note(place.file.check_is_sound());
  return learn(place, mark);
}

// The mark is written back as it is. Storage whose writes hang then holds this copy up here, before
// it has made the others stale anywhere.
Result<> Fence::take_at(Place& place) const {
  return update(place, [](Mark&) {}, /*rehearses=*/true);
}

Result<> Fence::note_run_at(Place& place) const {
  return update(place, [&](Mark& mark) { place.entry.note_run(mark); });
}

Result<> Fence::lock(Place& place) const {
  auto is_held = [](const Result<>& locked) { return !locked && locked.error().kind == kRefused; };
  Result<> locked = place.file.lock(vm_);
  if (!is_held(locked)) return locked;
  PF_TRY(judge(place, look_at(place)));
  locked = place.file.lock(vm_);  // The holder has just let go, or else the mark cannot be read.
  return is_held(locked) ? refuse_as_locked(place) : locked;
}

// A copy stays stale until an operator removes the mark.
Result<> Fence::learn(Place& place, const Mark& mark) const {
  if (place.entry.follow(mark)) {
    place.stale_on = place.file.file_system();
  } else if (place.stale_on && mark.latest(vm_) == nullptr && !mark.is_full() &&
             place.stale_on == place.file.file_system()) {
    place.stale_on.reset();
  }
  place.names_copy = place.entry.is_in(mark);
  return check_fresh(place);
}

Result<> Fence::check_fresh(const Place& place) const {
  if (!place.stale_on) return {};
  return fail(kRefused,
              "{} would run twice: this copy is stale, since the mark of {} shows a later run",
              name_, place.file.path());
}

Result<> Fence::refuse_as_locked(const Place& place) const {
  return fail(place.names_copy ? kPending : kRefused,
              "{} would run twice: another VMM has locked {}", name_, place.file.path());
}

Result<> Fence::look_at_all() {
  Result<> seen = at_each_place([this](Place& place) { return look_at(place); });
  sum_up_troubles();
  return seen;
}

Result<> Fence::take_all() {
  if (state_ != State::kStopped) return {};
  PF_TRY(at_each_place([this](Place& place) { return take_at(place); }));
  state_ = State::kTaken;
  return {};
}

Result<> Fence::note_run() {
  if (state_ != State::kTaken) return {};
  PF_TRY(at_each_place([this](Place& place) { return note_run_at(place); }));
  state_ = State::kRunning;
  return {};
}

// The guest runs already, so nothing can be refused.
void Fence::note_run_where_missing() {
  for (Place& place : places_) {
    if (place.names_copy) continue;
    if (Result<> noted = note_run_at(place); !noted) place.note(noted);
  }
  unlock_unheld();
}

// A VMM that locks its images itself may unplug one, whose file must not stay open.
bool Fence::holds(const Place& place) const {
  if (lends_images_ && place.file.kind() == Kind::kImage) return false;
  if (state_ != State::kRunning) return state_ == State::kTaken;
  return place.file.kind() == Kind::kOwnFile || image_locks_ == ImageLocks::kOurs;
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
