#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "agent/migration/debriefs.h"
#include "agent/migration/migration.h"
#include "base/mutex.h"

namespace pageferry {

using Migrations = std::vector<std::shared_ptr<Migration>>;

// The one among `running` of which `known` is the status, or null.
Migration* find_in(const Migrations& running, const v1::Migration& known);

// The migrations that are under way on this host, each on a thread. Any thread may use it.
class Roster {
 public:
  // `on_end` is called on a migration's thread once it has stopped, and while it is still listed.
  Roster(Debriefs& debriefs, std::function<void(Migration&)> on_end)
      : debriefs_(debriefs), on_end_(std::move(on_end)) {}

  void run(std::shared_ptr<Migration> migration);
  // For a chore that may wait for the disk.
  void spawn(auto chore) { migration_threads_.spawn(std::move(chore)); }

  Migrations under_way();
  std::vector<Record> records();
  Result<> check_room(Role role);

  void on_change(std::function<void()> wake) { on_change_.store(std::move(wake)); }
  void tell_of_change();

  // Leaves every migration as it stands, for the next agent to pick up, and runs no more.
  void stop();
  void wait() { migration_threads_.wait(); }

 private:
  bool replace_by_successor(std::shared_ptr<Migration>& migration);

  Debriefs& debriefs_;
  const std::function<void(Migration&)> on_end_;
  CheckedMutex mutex_;
  Migrations migrations_ PF_GUARDED_BY(mutex_);
  bool stopping_ PF_GUARDED_BY(mutex_) = false;
  Synchronized<std::function<void()>> on_change_;
  ThreadGroup migration_threads_;
};

}  // namespace pageferry
