#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/mutex.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// The highest progress and count of passes that this host has shown of each migration, and whether
// it has shown that the VM stayed or arrived. A ledger goes with its VMM, and the disk may be
// behind it, so each has a link in a folder beside the sockets. That lasts until the host reboots.
// Failures are ignored, and leave only what the disk has. Any thread may use it.
class ShownFigures {
 public:
  // With an empty path it keeps nothing.
  explicit ShownFigures(std::filesystem::path dir) : dir_(std::move(dir)) {}

  // Brings the records that `find` returns up to what earlier agents have noted, and
  // forgets the migrations for which it returns null, unless the VM has arrived by them or was
  // booted afresh, or they found no VMM, or may still be under way.
  void recall(const std::function<v1::Migration*(const std::string& id)>& find);
  // The noted endings of attempts here that found no VMM. No ledger has those, so without them a
  // disk that is old or empty would let the same migration begin again.
  std::vector<v1::Migration> endings_without_vmm();
  // Call it before they are shown. A namesake stays noted until one `rules_out_namesake`.
  void note(const v1::Migration& migration, bool rules_out_namesake = false);
  // Gives an open record the ending that was shown of it, if that is noted. It must not be saved
  // as it is: an ending comes with duties that are not noted here.
  void show_ending(v1::Migration& open);
  // The same for a destination's record, open or not, if another attempt has ended the migration.
  // Returns whether one has.
  bool show_other_attempt(v1::Migration& past);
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
    std::string record;                    // All of it in hex, for endings_without_vmm().
    // These belong to `ending`, which would mislead without them.
    bool still_paused = false;
    bool runs_twice = false;
    bool arrived_stopped = false;
    std::string arrived_at;  // Only at a source, whose disk may have an earlier destination.

    void take_ending(const v1::Migration& ended);
    void put_ending(int shown, v1::Migration& open) const;

    // The ending of this attempt, if no other can follow it and `attempt` is one that came to
    // nothing.
    int ending_in_place_of(const v1::Migration& attempt) const;
    bool operator==(const Figures&) const = default;
  };

  void write(const std::string& id, const Figures& figures) PF_REQUIRES(mutex_);

  const std::filesystem::path dir_;
  CheckedMutex mutex_;
  std::map<std::string, Figures> noted_ PF_GUARDED_BY(mutex_);
  std::set<std::string> without_record_ PF_GUARDED_BY(mutex_);
};

}  // namespace pageferry
