#pragma once

#include <atomic>
#include <span>

#include "base/resume_note.h"
#include "core/block_ledger.h"
#include "core/cap.h"
#include "wire/frames.h"

namespace pageferry {

using wire::Remark;
using wire::Stage;

enum class Role : uint8_t { kSource, kDestination };

// What one side knows of a migration as a whole.
struct Record {
  Role role = Role::kSource;
  MigrationId id;
  AttemptId attempt;
  Text<kMaxHostBytes> peer;  // The name in its certificate.

  Stage stage = Stage::kPreparing;
  wire::Reason reason;
  int64_t started_unix_ms = 0;
  Instant started;
  Instant paused = kNever;
  Instant handed_over = kNever;
  Instant ended = kNever;
  uint8_t source_has_paused = 0;  // Or is about to, as it has said or the destination has heard.
  uint8_t lend_pages = 0;
  uint8_t wants_cancel = 0;       // An operator at the destination does.
  uint8_t has_asked_to_keep = 0;  // The destination has, so the source may have run the VM again.
  uint8_t has_opened = 0;         // Some of the VM's memory may no longer trap at the destination.
  uint64_t span_bytes = 0;        // Chosen by the first destination that lends.
  uint64_t hole_bytes = 0;        // As the source's first Hello said.
  FingerprintKey key{};
  Ticket ticket;  // Only a VM with a manager has one.

  // Only a source uses the rest.
  Text<kMaxHostBytes> address;
  uint16_t urgent_port = 0;
  uint16_t bulk_port = 0;
  Epoch epoch;
  int64_t fixed_passes = -1;  // Negative: precopy ends when it no longer pays.
  uint32_t passes = 0;
  uint32_t progress_at_pause = 0;
  uint8_t needed_postcopy = 1;
  uint8_t verify = 0;  // Compare all memory after the pause, and count what tracking missed.
  Rate max_rate;       // An operator's cap, or zero.
  Cap cap;
  Duration postcopy_forecast = Cap::kNone;  // After the latest pass.
  uint64_t request = 0;                     // The manager's number for this migration.
  wire::Offer offer = wire::Offer::kNone;

  void take_route_of(const Record& other) {
    peer = other.peer;
    address = other.address;
    urgent_port = other.urgent_port;
    bulk_port = other.bulk_port;
  }

  bool is_managed() const { return ticket != Ticket{}; }
  bool may_have_told_of_pause() const { return paused != kNever || source_has_paused != 0; }
  // A source pauses only for an attempt, so it has left one.
  bool is_between_attempts() const {
    return role == Role::kSource && stage == Stage::kPaused && attempt == AttemptId{};
  }
};

// The furthest that operators have been shown. Nothing is decided by it.
struct Shown {
  uint32_t millionths = 0;
  uint32_t ended = 0;
};

// What came of resuming a VM that stays at its source.
enum class Resumption : uint8_t { kOpen, kDone, kGivenUp, kVmmGone, kShutDown };

// A source that has paused a VM keeps it for another attempt if its VMM dies before it has resumed
// it. So a destination at which the VM has not run knows of no ending until it has the source's
// last word.
enum class LastWord : uint8_t { kNotNeeded, kAwaited, kHeard, kAbandoned };

// What a source has found of the memory that it sent on tracking's word alone. See v1::Audit.
enum class Audit : uint8_t { kNone, kClean, kStale, kUnknown };

// Each of these stands alone, and is zero in a ledger of an agent that did not know it. So adding
// one needs no new version.
struct Marks {
  uint64_t number = 0;         // Its place among this host's migrations, which no clock can upset.
  uint64_t managers_rate = 0;  // One more than the cap that its manager last ordered.
  Resumption resumption = Resumption::kOpen;
  uint8_t peer_has_owned = 0;      // The source has heard so.
  uint8_t was_told_to_switch = 0;  // By an operator.
  uint8_t retired_1 = 0;           // Old ledgers may hold anything in the retired ones.
  Epoch retired_3;
  uint8_t is_unsure = 0;          // The source has given its copy up, but the VM may have arrived.
  uint8_t is_superseded = 0;      // The VM has been started afresh at the source.
  uint8_t source_keeps_vm = 0;    // If this attempt fails, as the destination has heard.
  uint8_t was_owned = 0;          // By an earlier attempt here, which never ran it. Only for show.
  uint64_t final_bytes_sent = 0;  // To this attempt. What was sent twice counts twice.
  AttemptId failed_attempt;       // The last that the source has left, or seen fail since.
                                  // At a destination, the one that this has followed.
  Instant retried;  // When the source chose its latest attempt, unless that is its first.
  LastWord last_word = LastWord::kNotNeeded;  // Only through the Ledger's methods.
  uint8_t is_doubted = 0;     // Another VM of its name has been started at the source.
  uint32_t passes_heard = 0;  // By the destination. Only for show.
  // The source has left this attempt with neither its refusal nor an operator's word that its host
  // is off. So a take-over there could still run the VM.
  AttemptId left_unheard;
  Instant stop_heard;  // When the source had stopped the VM, as the destination has. Only for show.
  MigrationId follows_cancelled;  // This VMM's previous migration, if it was. Only for show.
  Instant resume_seen;  // The latest that the destination can have resumed it. Only for show.
  uint8_t retired_2 = 0;
  Remark remark = Remark::kNone;  // On its ending. Only through the Ledger's methods.
  Duration guess_less_clock{};    // The time left that was last shown, less the time then.
  // An operator has had the source's VMM told to resume the VM that this attempt was handed. Until
  // that has answered, the ledger is_given_back().
  uint8_t was_asked_back = 0;
  Audit audit = Audit::kNone;
  uint64_t stale_blocks = 0;      // That the audit has found.
  uint64_t whole_hole_bytes = 0;  // As the source's first Hello said.
  // The destination has promised the VM all other holes too, so it may take transparent huge pages.
  uint8_t fills_huge_pages = 0;
  Duration turn_wait{};  // Only through the Ledger's methods.
};

// A source's `handed_over` may be of an attempt that it has left.
inline Instant handed_to_this_attempt(const Record& record, const Marks& marks) {
  return record.attempt == AttemptId{} || record.handed_over < marks.retried ? kNever
                                                                             : record.handed_over;
}

// All of a migration that must outlive an agent. It lies in memory that the VMM holds too, and a
// source's keeper, so it lasts exactly as long as the copy of the VM that it speaks of, whatever
// happens to the disk. The agent may be killed between any two stores.
//
// A VMM could scribble on it. That can ruin its own VM, but must never harm the agent.
class Ledger : public BlockLedger {
 public:
  // A keeper reads these two words, and may be of another version. They must never move.
  static constexpr uint64_t kKeeperOffset = kResumeNoteOffset - sizeof(uint64_t);
  static constexpr uint64_t kSpentOffset = pageferry::kSpentOffset;

  static uint64_t bytes_for(Role role, const Layout& layout);

  // `memory` is bytes_for() zeros, aligned to 8, and outlives the ledger, as `layout` does.
  static Ledger create(std::span<std::byte> memory, const Layout& layout, const Record& record);
  static Result<Ledger> open(std::span<std::byte> memory, const Layout& layout);

  // An agent opens only ledgers of its own version.
  static int version();
  // A VMM keeps its last ledger for life. So in every version, one word in the same place says that
  // nothing depends on it any more, and an agent that cannot open it may then ignore it.
  void mark_spent() const;
  static bool is_spent(std::span<std::byte> memory);

  const Record& record() const { return record_; }
  Stage stage() const { return record_.stage; }

  // Calls `change(Record&)`, and stores the result in one atomic step.
  void update(auto change) {
    change(record_);
    store();
  }
  // Moves on to a later stage, and notes the time.
  void advance(Stage stage, Instant now, std::string_view reason = {}, Remark remark = {});
  // What goes with the ending in `record`, which is this ledger's. Any thread may call it.
  Remark remark_on(const Record& record) const;

  // The destination has promised not to take the VM that was handed over, or the source acts on
  // that. An agent that did not know of this would run the VM twice, so it cannot open the ledger.
  void mark_given_back();
  void forget_given_back();  // Once that attempt has been left.
  bool is_given_back() const { return is_given_back_; }

  Shown& shown() const;
  Marks& marks() const;
  // Any thread may call these. Once the word has been heard or given up, that stands.
  LastWord last_word() const;
  void note_last_word(LastWord word) const;
  // For how long the migration has waited for other VMs, under all agents. Only for show.
  Duration turn_wait() const;
  void add_turn_wait(Duration time) const;
  // It is final only once the VMM has gone.
  std::atomic_ref<ResumeNote> resume_note() const;
  // Tells the VMM's fence that a run which this attempt has marked did not happen.
  void note_never_ran(AttemptId attempt) const;
  // What that was last told, or zero.
  AttemptId never_ran() const;
  // Tells a destination's fence that a state which was saved since is not this move's.
  void note_age_of_move(Duration age, Instant now) const;
  // Which of a source's keepers counts, if any.
  std::atomic_ref<uint64_t> keeper() const;
  // Only what operators are shown depends on it.
  RunNote run_note() const;
  bool is_called_off() const;  // By the VM's manager, as a source's VMM has noted.
  bool is_shut_down() const;   // As either VMM has.
  void note_shutdown() const;  // For one that has gone.
  // The size of a state that a source's VMM has left here, and that its fence has yet to mark.
  std::optional<uint64_t> unmarked_state_bytes() const;

 private:
  struct Header;

  Ledger(std::span<std::byte> memory, const Layout& layout) : BlockLedger(memory, layout) {}

  void store();
  Header& header() const;

  Record record_;
  bool is_given_back_ = false;
};

}  // namespace pageferry
