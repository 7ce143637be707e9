#pragma once

#include <map>
#include <set>

#include "core/ownership/evidence.h"
#include "sim/migration.h"

namespace pageferry::sim {

inline MigrationId id_of(const Guest& guest) { return {guest.number() + 1}; }

// Where one host keeps what bears on who owns a VM, as in agent/evidence. It decides nothing.
class Stores {
 public:
  struct Saved {
    Summary summary;
    ownership::Move move;
  };
  // A VMM that has booted a VM afresh.
  struct Boot {
    MigrationId id;
    ownership::VmmId vmm = 0;
    bool is_alive = true;
    bool is_attached = false;
  };

  // The agent's memory of the history. A new agent has what the disk has.
  const Saved* find(MigrationId id) const;
  std::optional<ownership::Move> saved(MigrationId id) const;
  void save(const Saved& saved);
  void amend(MigrationId id, const std::function<void(ownership::Move&)>& change);
  void harm_disk(Mishap::Disk harm, Dice& dice);
  void load();

  // These lie beside the sockets, and outlast any agent and disk.
  std::set<MigrationId> noted_boots;        // See vmm/boot_guard/move_notice.h.
  std::map<MigrationId, bool> shown_boots;  // For each migration that a destination has shown.
  std::map<MigrationId, AttemptId> last_attempts;
  std::set<AttemptId> shown_arrivals;

  std::deque<Boot> boots;

 private:
  using History = std::map<MigrationId, Saved>;

  History history_;
  std::vector<History> disk_{1};  // All that it has held. The last is what it holds now.
  bool disk_is_full_ = false;
};

}  // namespace pageferry::sim
