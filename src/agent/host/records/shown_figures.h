#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "base/mutex.h"
#include "os/link_store.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// The highest progress and count of passes that this host has shown of each migration, and
// its ending. A ledger goes with its VMM, and the disk may be
// behind it, so each has a link in a folder beside the sockets. That lasts until the host reboots.
// Failures are ignored, and leave only what the disk has. Any thread may use it.
class ShownFigures {
 public:
  struct Figures {
    uint32_t millionths = 0;
    uint32_t passes = 0;
    // These are of its latest attempt. The outcome is FAILED or CANCELLED for good, a destination's
    // COMPLETED, or else none.
    uint64_t berth = 0;
    int outcome = v1::OUTCOME_UNSPECIFIED;
    bool source_has_ended = false;
    bool is_unknown = false;  // The host had lost the figures before it first noted these.
    int ending = v1::OUTCOME_UNSPECIFIED;  // For show_ending().
    bool has_namesake = false;             // At a destination, in any attempt.
    bool has_copied = false;               // At a destination, in any attempt.
    std::string vm;                        // Only at a destination.
    std::string record;                    // An ending, whole and in hex.
    // These belong to `ending`, which would mislead without them.
    bool still_paused = false;
    bool runs_twice = false;
    bool arrived_stopped = false;
    std::string arrived_at;  // Only at a source, whose disk may have an earlier destination.

    // Gives an open record the ending that was shown of it, if that is noted. It must not be saved
    // as it is: an ending comes with duties that are not noted here.
    void show_ending(v1::Migration& open) const;
    // The same for a destination's record, open or not, if another attempt has ended the migration.
    // Returns whether one has.
    bool show_other_attempt(v1::Migration& past) const;

    void take_ending(const v1::Migration& ended);
    void put_ending(int shown, v1::Migration& open) const;

    // The ending of this attempt, if no other can follow it and `attempt` is one that came to
    // nothing.
    int ending_in_place_of(const v1::Migration& attempt) const;
    bool operator==(const Figures&) const = default;
  };

  // With an empty path it keeps nothing.
  explicit ShownFigures(std::filesystem::path dir) : links_(std::move(dir)) {}

  using Records = std::map<std::string, v1::Migration, std::less<>>;

  // Brings the disk's records up to what earlier agents have noted, and returns the ids of the
  // endings that it has put in whole. It forgets other migrations that have no record, unless the
  // VM has arrived by them or was booted afresh, or they may still be under way.
  std::set<std::string> recall(Records& records);
  // Call it before they are shown. A namesake stays noted until one `rules_out_namesake`.
  void note(const v1::Migration& migration, bool rules_out_namesake = false);
  // Raises the progress and the passes of `migration` to the highest that have been noted of it.
  void raise(v1::Migration& migration);
  // Call it after note(), with a record that is about to go to the disk. An ending is kept whole.
  void keep(const v1::Migration& record);
  // All are zero if nothing is noted of that migration.
  Figures find(const std::string& id);
  // That VM has been booted here. It is a namesake for each open migration that the disk has lost.
  void note_boot(const std::string& vm);
  // The ledger of such a migration has shown that it had yet to pause the VM. Returns false if
  // a boot stays noted, since that ledger is of another attempt.
  bool forget_boot(const std::string& id, uint64_t berth);
  bool was_cancelled(const std::string& id);
  bool has_namesake(const std::string& id);
  bool has_copied(const std::string& id);
  bool has_arrived(const std::string& id, uint64_t berth);
  void forget(const std::string& id);

 private:
  bool write(const std::string& id, const Figures& figures) PF_REQUIRES(mutex_);

  const LinkStore links_;
  CheckedMutex mutex_;
  std::map<std::string, Figures> noted_ PF_GUARDED_BY(mutex_);
  std::set<std::string> without_record_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry
