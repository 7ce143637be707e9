#include "vmm/fence/mark.h"

#include <algorithm>
#include <cstring>
#include <tuple>
#include <type_traits>
#include <utility>

namespace pageferry::fence {
namespace {

// An even number has a serial in its upper half, which rises with each entry of a mark. The
// library of 17adea34 draws odd numbers, which have none. That is given as 0.
uint32_t serial_of(const Mark::Entry& entry) {
  return entry.copy.number % 2 == 0 ? entry.copy.number >> 32 : 0;
}

bool is_saved(const Mark::Entry& entry) { return entry.copy.digest % 2 != 0; }

// Such an entry's digest has the upper half of the state's, and then the count.
constexpr int kCountShift = 3;

auto tells_of_below(uint32_t vm) {
  return [vm](const Mark::Entry& one) {
    return one.vm == vm && one.copy.digest % (1 << kCountShift) == Copy::kBelow;
  };
}

constexpr int kTimeShift = 4;

bool tells_time_of(const Mark::Entry& entry, uint64_t kind) {
  return entry.copy.digest % (1 << kTimeShift) == kind;
}

bool tells_time(const Mark::Entry& entry) {
  return tells_time_of(entry, Copy::kTimeOfSave) || tells_time_of(entry, Copy::kTimeOfEntry);
}

// Such an entry's digest has the upper half of the state's, and then the time.
static_assert(kTimeShift + kImageTimeBits == 32);
auto tells_image_time(uint32_t vm) {
  return [vm](const Mark::Entry& one) {
    return one.vm == vm && one.copy.digest != Copy::kStopped &&
           tells_time_of(one, Copy::kImageTime);
  };
}

uint64_t time_in(const Mark::Entry& entry) { return entry.copy.digest >> kTimeShift; }

// In a number that has a serial.
constexpr uint64_t kIsRandom = 2;
constexpr uint64_t kUsesWholeLock = 4;
constexpr uint64_t kOwnsWholeLock = 8;
constexpr uint64_t kIdBits = 0xffff'fff0;

uint64_t bits_of(uint64_t id) { return id >> 32 & kIdBits; }

bool has_id(const Mark::Entry& entry) {
  return serial_of(entry) != 0 && (entry.copy.number & kIsRandom) == 0;
}

// Mark::note_stream() leaves the random bits of such a number empty.
bool is_of_a_migration(const Mark::Entry& entry) {
  return has_id(entry) || (serial_of(entry) != 0 && (entry.copy.number & kIdBits) == 0);
}

}  // namespace

static_assert(std::has_unique_object_representations_v<Mark> && sizeof(Mark) == 776);

WholeLock Mark::Entry::whole_lock() const {
  if (serial_of(*this) == 0) return {};
  return {(copy.number & kUsesWholeLock) != 0, (copy.number & kOwnsWholeLock) != 0};
}

bool Mark::Entry::is_of(uint64_t id) const {
  return id != 0 && has_id(*this) && (copy.number & kIdBits) == bits_of(id);
}

Mark Mark::parse(std::span<const std::byte> bytes) {
  Mark found;
  if (bytes.size() == sizeof found) std::memcpy(&found, bytes.data(), sizeof found);
  return found.format_ == Mark().format_ ? found : Mark();
}

bool Mark::may_replace(std::span<const std::byte> bytes) {
  const Mark empty;
  const size_t compared = std::min(bytes.size(), sizeof empty.format_);
  return bytes.size() <= sizeof empty &&
         (std::ranges::equal(bytes.first(compared), empty.bytes().first(compared)) ||
          std::ranges::count(bytes, std::byte{0}) == std::ssize(bytes));
}

Mark Mark::merge(Mark one, Mark other) {
  if (const uint32_t vm = other.entries_.front().vm; vm != 0 && other.has_gained(vm, one))
    std::swap(one, other);
  for (Entry& entry : one.entries_) {
    const Entry* twin = other.find(entry.vm, entry.copy);
    if (twin == nullptr) continue;
    entry.is_stale |= twin->is_stale;
    if (entry.copy.digest == 0) entry.copy.digest = twin->copy.digest;
  }
  return one;
}

// Two copies can have the same state, as of a VM that is moved twice while it stands still. A
// destination then has the later.
size_t Mark::index_of(uint32_t vm, Copy copy) const {
  auto is_it = [&](const Entry& one) {
    return copy && one.vm == vm &&
           (copy.number != 0 ? one.copy.number == copy.number : one.copy.digest == copy.digest);
  };
  return std::ranges::find_if(entries_, is_it) - entries_.begin();
}

const Mark::Entry* Mark::find(uint32_t vm, Copy copy) const {
  const size_t at = index_of(vm, copy);
  return at < kEntries ? &entries_[at] : nullptr;
}

const Mark::Entry* Mark::find_fresh(uint32_t vm, uint64_t digest) const {
  const Entry* entry = find(vm, {.digest = digest});
  return entry != nullptr && entry->is_stale == 0 ? entry : nullptr;
}

const Mark::Entry* Mark::latest(uint32_t vm) const {
  const auto* found = std::ranges::find(entries_, vm, &Entry::vm);
  return found != entries_.end() ? found : nullptr;
}

const Mark::Entry* Mark::find_saved(uint32_t vm, uint64_t digest, uint64_t move) const {
  const Entry* possible = nullptr;
  for (const Entry& one : entries_) {
    if (digest == 0 || one.vm != vm || one.copy.digest != digest) continue;
    if (one.is_of(move)) return &one;
    if (possible == nullptr && (move == 0 || !has_id(one))) possible = &one;
  }
  return possible;
}

const Mark::Entry* Mark::find_pause(uint32_t vm) const {
  for (const Entry& one : entries_) {
    if (one.vm == vm && one.copy.digest == Copy::kStopped) break;
    if (one.vm == vm && is_saved(one) && one.is_stale == 0) return &one;
  }
  return nullptr;
}

bool Mark::has_gained(uint32_t vm, const Mark& earlier) const {
  const Entry* entry = latest(vm);
  if (entry == nullptr || earlier.find(vm, entry->copy) != nullptr) return false;
  return serial_of(*entry) == 0 || serial_of(*entry) > earlier.last_serial();
}

bool Mark::shows_run_since(uint32_t vm, const Mark& earlier) const {
  const Entry* then = earlier.latest(vm);
  const Entry* now = then != nullptr ? find(vm, then->copy) : nullptr;
  return (now != nullptr && now->is_stale > then->is_stale) ||
         only_copies().has_gained(vm, earlier);
}

bool Mark::shows_save_since(uint32_t vm, uint64_t unix_ms) const {
  return std::ranges::any_of(entries_, [&](const Entry& one) {
    return one.vm == vm && tells_time_of(one, Copy::kTimeOfSave) && time_in(one) > unix_ms;
  });
}

uint32_t Mark::entry_stamp(uint32_t vm) const {
  const auto* found = std::ranges::find_if(entries_, [&](const Entry& one) {
    return one.vm == vm && tells_time_of(one, Copy::kTimeOfEntry);
  });
  return found != entries_.end() ? static_cast<uint32_t>(time_in(*found)) | 1U << 31 : 0;
}

bool Mark::was_left(uint32_t vm) const {
  for (const Entry& one : entries_) {
    if (one.vm != vm) continue;
    if (one.copy.digest == Copy::kLeft) return true;
    if (one.copy.digest == 0 || is_saved(one) || one.copy.digest == Copy::kStopped) break;
  }
  return false;
}

bool Mark::was_kept_since(uint32_t vm, std::optional<uint64_t> move, uint64_t unix_ms) const {
  if (was_left(vm)) return false;
  return std::ranges::any_of(entries_, [&](const Entry& one) {
    if (one.vm != vm) return false;
    if (tells_time(one)) return unix_ms != 0 && time_in(one) > unix_ms;
    return is_saved(one) && (!move || one.is_of(*move));
  });
}

bool Mark::is_followed_only_by(uint32_t vm, uint64_t number, uint64_t attempt) const {
  const Mark copies = only_copies();
  std::array<Entry, kEntries> own{};
  std::ranges::copy_if(copies.entries_, own.begin(),
                       [&](const Entry& one) { return one.vm == vm; });
  return own[0].is_of(attempt) && own[0].is_stale == 0 && own[1].copy.number == number;
}

Mark Mark::only_copies() const {
  Mark copies;
  std::ranges::copy_if(entries_, copies.entries_.begin(),
                       [](const Entry& one) { return one.copy.digest == 0 || is_saved(one); });
  return copies;
}

uint32_t Mark::count_copies(uint32_t vm) const {
  const Mark copies = only_copies();
  const Entry* entry = copies.latest(vm);
  return entry != nullptr ? serial_of(*entry) : 0;
}

std::optional<uint32_t> Mark::find_below(uint32_t vm, uint64_t digest) const {
  const auto* found = std::ranges::find_if(entries_, tells_of_below(vm));
  if (found == entries_.end() || found->copy.digest >> 32 != digest >> 32) return {};
  return static_cast<uint32_t>(found->copy.digest) >> kCountShift;
}

std::optional<ImageTime> Mark::find_image_time(uint32_t vm, uint64_t digest) const {
  const auto* found = std::ranges::find_if(entries_, tells_image_time(vm));
  if (found == entries_.end() || found->copy.digest >> 32 != digest >> 32) return {};
  return ImageTime(static_cast<uint32_t>(found->copy.digest) >> kTimeShift);
}

uint32_t Mark::last_serial() const { return serial_of(std::ranges::max(entries_, {}, serial_of)); }

uint64_t Mark::draw_number(uint32_t random, WholeLock whole_lock, uint64_t id) const {
  return uint64_t{last_serial() + 1} << 32 | (id != 0 ? bits_of(id) : random << 4 | kIsRandom) |
         (whole_lock.is_used ? kUsesWholeLock : 0) | (whole_lock.is_the_vmms ? kOwnsWholeLock : 0);
}

// Whether the entry only serves to refuse a copy that is stale.
bool Mark::is_past(const Entry& entry) const {
  if (entry.copy.digest == Copy::kLeft) return !was_left(entry.vm);
  return entry.is_stale != 0 && !tells_time(entry) &&
         &entry != find(entry.vm, {.digest = Copy::kStopped});
}

Mark::Need Mark::need_of(const Entry& entry, uint32_t writer) const {
  // The holder of a copy that was never saved has seen its entry, and can tell that it was dropped.
  // A saved state may yet be loaded by a VMM that cannot.
  if (is_past(entry) && !is_saved(entry) && serial_of(entry) != 0) return Need::kNone;
  auto count_newer = [&](auto is_alike) {
    return std::count_if(entries_.data(), &entry,
                         [&](const Entry& one) { return one.vm == entry.vm && is_alike(one); });
  };
  // A move's state is also refused by the time of a later save, and the stream of a migration is
  // loaded at once or never. A file from `virsh save` has nothing but its entry.
  auto is_past_move = [this](const Entry& one) {
    return is_past(one) && is_saved(one) && is_of_a_migration(one);
  };
  if (is_past_move(entry) && count_newer(is_past_move) >= kPastMovesKept) return Need::kOldMove;
  auto is_alike = [&](const Entry& one) {
    return !tells_time(one) && is_past(one) == is_past(entry);
  };
  if (!tells_time(entry) &&
      count_newer(is_alike) >= (is_past(entry) ? kPastEntriesKept : kLiveEntriesKept))
    return Need::kSurplus;
  if (entry.vm != writer && tells_time_of(entry, Copy::kTimeOfEntry)) return Need::kAnothersTime;
  return entry.vm == writer ? Need::kOfTheWriter : Need::kOfAnotherVm;
}

// The VM with the most entries gives up its surplus, so that a busy VM crowds out no other. Without
// any surplus, the VM that has been quiet for longest gives way, since it has probably gone. That
// VM loses its fresh entries last, and the latest first: their holders take a later entry that
// stays for a later run.
size_t Mark::least_needed(uint32_t writer) const {
  if (!is_full()) return kEntries - 1;
  auto needlessness = [&](const Entry& one) {
    const Need need = need_of(one, writer);
    const bool gives_way = need >= Need::kOfAnotherVm;
    const ptrdiff_t age = &one - entries_.data();
    return std::tuple(-std::to_underlying(need),
                      gives_way ? latest(one.vm) - entries_.data()
                                : std::ranges::count(entries_, one.vm, &Entry::vm),
                      is_past(one), gives_way && one.is_stale != 0,
                      gives_way && one.is_stale == 0 ? -age : age);
  };
  return std::ranges::max_element(entries_, {}, needlessness) - entries_.begin();
}

void Mark::note(uint32_t vm, Copy copy) {
  if (size_t at = index_of(vm, copy); at < kEntries) {
    entries_[at].copy.digest = copy.digest;
    return;
  }
  std::shift_right(entries_.begin(), entries_.begin() + least_needed(vm) + 1, 1);
  entries_.front() = {.copy = copy, .vm = vm};
}

void Mark::note_stream(uint32_t vm, uint64_t digest, WholeLock whole_lock, bool is_to_file) {
  note(vm, {draw_number(is_to_file ? static_cast<uint32_t>(digest) : 0, whole_lock), digest});
}

void Mark::note_loan(uint32_t vm) {
  const Copy loan{.digest = Copy::kLentLock};
  if (find(vm, loan) == nullptr) note(vm, {draw_number(0, {}), loan.digest});
  entries_[index_of(vm, loan)].is_stale = 0;
}

void Mark::note_stopped(uint32_t vm) { note_fact(vm, entries_.end(), Copy::kStopped); }

void Mark::note_left(uint32_t vm) { note_fact(vm, entries_.end(), Copy::kLeft); }

void Mark::note_below(uint32_t vm, uint64_t digest, uint32_t copies) {
  note_fact(vm, std::ranges::find_if(entries_, tells_of_below(vm)),
            digest >> 32 << 32 | copies << kCountShift | Copy::kBelow);
}

void Mark::note_image_time(uint32_t vm, uint64_t digest, ImageTime time) {
  note_fact(vm, std::ranges::find_if(entries_, tells_image_time(vm)),
            digest >> 32 << 32 | std::to_underlying(time) << kTimeShift | Copy::kImageTime);
}

// An entry that is no copy counts as stale, so that it is nobody's rival.
void Mark::note_fact(uint32_t vm, const Entry* earlier, uint64_t digest) {
  const Copy entry{earlier != entries_.end() ? earlier->copy.number : draw_number(0, {}), digest};
  note(vm, entry);
  entries_[index_of(vm, entry)].is_stale = 1;
}

void Mark::note_time_of_save(uint32_t vm, uint64_t unix_ms) {
  if (is_full()) note_time(vm, Copy::kTimeOfSave, unix_ms);
}

void Mark::note_time_of_entry(uint32_t vm, uint64_t unix_ms) {
  note_time(vm, Copy::kTimeOfEntry, unix_ms);
}

void Mark::note_time(uint32_t vm, uint64_t kind, uint64_t unix_ms) {
  const auto* found = std::ranges::find_if(
      entries_, [&](const Entry& one) { return one.vm == vm && tells_time_of(one, kind); });
  const Copy entry{found != entries_.end() ? found->copy.number : draw_number(0, {}),
                   unix_ms << kTimeShift | kind};
  note(vm, entry);
  entries_[index_of(vm, entry)].is_stale = 1;
}

void Mark::make_stale_but(uint32_t vm, uint64_t number) {
  for (Entry& one : entries_) {
    if (one.vm == vm && (number == 0 || one.copy.number != number)) one.is_stale = 1;
  }
}

}  // namespace pageferry::fence
