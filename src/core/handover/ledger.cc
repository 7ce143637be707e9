#include "core/handover/ledger.h"

#include <atomic>
#include <cstring>
#include <utility>

namespace pageferry {
namespace {

// Changes whenever the ledger's layout does, so that an upgraded agent never misreads an old one.
constexpr uint64_t kMagic = 0x35'52'45'47'44'45'4c'50;  // "PLEDGER5"
static_assert(sizeof(Record) == 1152, "Record has changed: raise kMagic's version, then this size");
constexpr uint64_t kGivenBackMagic = kMagic + (uint64_t{100} << 56);

int version_in(uint64_t magic) { return static_cast<int>(magic >> 56) - '0'; }

std::atomic_ref<uint64_t> word_at(std::span<std::byte> memory, uint64_t offset) {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory.data() + offset));
}

uint64_t offset_of_never_ran(Role role) {
  return role == Role::kSource ? kAttemptOffset : kFormerAttemptOffset;
}

bool is_sound(const Record& record) {
  auto is_time = [](Instant time) { return time == kNever || is_plausible(time); };
  auto is_length = [&](Duration length) { return is_time(Instant(length)); };
  return record.role <= Role::kDestination && record.stage <= Stage::kLost &&
         is_time(record.started) && is_time(record.paused) && is_time(record.handed_over) &&
         is_time(record.ended) && is_length(record.cap.max_postcopy) &&
         is_length(record.cap.deadline) && is_plausible(Instant(record.cap.throttled));
}

}  // namespace

// A record is written to the spare slot, which then becomes the current one.
struct Ledger::Header {
  uint64_t magic;
  uint64_t current;
  Record slots[2];
  Shown shown;
  Marks marks;
};

uint64_t Ledger::bytes_for(Role role, const Layout& layout) {
  static_assert(sizeof(Header) <= kVerifiesOffset && std::is_trivially_copyable_v<Header>);
  return role == Role::kSource ? source_bytes(layout) : destination_bytes(layout);
}

Ledger Ledger::create(std::span<std::byte> memory, const Layout& layout, const Record& record) {
  PF_CHECK(memory.size() >= bytes_for(record.role, layout));
  Ledger ledger(memory, layout);
  ledger.header().magic = kMagic;
  word_at(memory, kVerifiesOffset) = record.verify != 0 ? 1 : 0;
  ledger.update([&](Record& stored) { stored = record; });
  word_at(memory, kMoveOffset) = record.id.value;
  if (record.role == Role::kDestination) word_at(memory, kAttemptOffset) = record.attempt.value;
  return ledger;
}

Result<Ledger> Ledger::open(std::span<std::byte> memory, const Layout& layout) {
  // Another version may have another size too.
  uint64_t magic = 0;
  if (memory.size() >= sizeof magic) std::memcpy(&magic, memory.data(), sizeof magic);
  bool is_given_back = magic == kGivenBackMagic;
  if (is_given_back) magic = kMagic;
  if (magic != kMagic && magic << 8 == kMagic << 8) {
    return fail(
        "its migration has a ledger of version {}, and this agent reads version {}; go back to "
        "the last agent until the migration has ended",
        version_in(magic), version());
  }
  if (memory.size() < bytes_for(Role::kDestination, layout)) return fail("the ledger is too short");
  Ledger ledger(memory, layout);
  ledger.is_given_back_ = is_given_back;
  const Header& header = ledger.header();
  ledger.record_ = header.slots[header.current % 2];
  if (magic != kMagic || !is_sound(ledger.record_) ||
      memory.size() < bytes_for(ledger.record_.role, layout)) {
    return fail("the ledger is damaged");
  }
  return ledger;
}

int Ledger::version() { return version_in(kMagic); }

void Ledger::mark_spent() const { word_at(memory(), kSpentOffset) = 1; }

void Ledger::note_never_ran(AttemptId attempt) const {
  word_at(memory(), offset_of_never_ran(record_.role)) = attempt.value;
}

AttemptId Ledger::never_ran() const {
  return {word_at(memory(), offset_of_never_ran(record_.role))};
}

void Ledger::note_age_of_move(Duration age, Instant now) const {
  const int64_t began = record_.started_unix_ms + (now - record_.started) / 1ms - age / 1ms;
  // A frame that comes late makes it seem younger.
  const std::atomic_ref word = word_at(memory(), kBeganOffset);
  if (began > 0 && (word == 0 || std::cmp_less(began, word.load()))) word = began;
}

bool Ledger::is_spent(std::span<std::byte> memory) {
  return memory.size() >= kSpentOffset + sizeof(uint64_t) && word_at(memory, kSpentOffset) == 1;
}

void Ledger::advance(Stage stage, Instant now, std::string_view reason, Remark remark) {
  PF_CHECK(stage > record_.stage && !has_ended(record_.stage));
  std::atomic_ref(marks().remark) = remark;
  update([&](Record& record) {
    record.stage = stage;
    record.reason = reason;
    if (stage == Stage::kPausing || stage == Stage::kPaused) {
      record.paused = std::min(record.paused, now);
    }
    if (stage == Stage::kHandedOver) record.handed_over = now;
    if (has_ended(stage)) record.ended = now;
  });
}

Remark Ledger::remark_on(const Record& record) const {
  if (!has_ended(record.stage)) return Remark::kNone;
  return std::atomic_ref(marks().remark);
}

void Ledger::mark_given_back() {
  std::atomic_ref(header().magic).store(kGivenBackMagic);
  is_given_back_ = true;
}

void Ledger::forget_given_back() {
  std::atomic_ref(header().magic).store(kMagic);
  is_given_back_ = false;
}

Shown& Ledger::shown() const { return header().shown; }

Marks& Ledger::marks() const { return header().marks; }

Duration Ledger::turn_wait() const {
  const Duration noted = std::atomic_ref(marks().turn_wait);
  return is_plausible(Instant(noted)) ? noted : 0s;
}

void Ledger::add_turn_wait(Duration time) const {
  if (time > 0s && is_plausible(Instant(time)))
    std::atomic_ref(marks().turn_wait) = turn_wait() + time;
}

LastWord Ledger::last_word() const { return std::atomic_ref(marks().last_word); }

void Ledger::note_last_word(LastWord word) const {
  std::atomic_ref noted(marks().last_word);
  for (LastWord before : {LastWord::kNotNeeded, LastWord::kAwaited})
    noted.compare_exchange_strong(before, word);
}

std::atomic_ref<ResumeNote> Ledger::resume_note() const {
  return std::atomic_ref(*reinterpret_cast<ResumeNote*>(memory().data() + kResumeNoteOffset));
}

std::atomic_ref<uint64_t> Ledger::keeper() const {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory().data() + kKeeperOffset));
}

bool Ledger::is_called_off() const {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory().data() + kCalledOffOffset)) == 1;
}

bool Ledger::is_shut_down() const {
  return std::atomic_ref(*reinterpret_cast<uint64_t*>(memory().data() + kShutDownOffset)) == 1;
}

void Ledger::note_shutdown() const {
  std::atomic_ref(*reinterpret_cast<uint64_t*>(memory().data() + kShutDownOffset)) = 1;
}

std::optional<uint64_t> Ledger::unmarked_state_bytes() const {
  uint64_t word =
      std::atomic_ref(*reinterpret_cast<uint64_t*>(memory().data() + kUnmarkedStateOffset));
  return word != 0 ? std::optional(word - 1) : std::nullopt;
}

RunNote Ledger::run_note() const {
  return std::atomic_ref(*reinterpret_cast<RunNote*>(memory().data() + kRunNoteOffset));
}

void Ledger::store() {
  uint64_t spare = header().current + 1;
  header().slots[spare % 2] = record_;
  std::atomic_ref(header().current).store(spare, std::memory_order_release);
}

Ledger::Header& Ledger::header() const { return *reinterpret_cast<Header*>(memory().data()); }

}  // namespace pageferry
