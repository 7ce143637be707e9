#include "agent/roster.h"

#include <algorithm>
#include <thread>

#include "agent/host/resources/heap.h"
#include "daemon/log.h"

namespace pageferry {

Migration* find_in(const Migrations& running, const v1::Migration& known) {
  auto found = std::ranges::find_if(running, [&](const auto& migration) {
    Record record = migration->record();
    return to_string(record.id) == known.id() && record.attempt.value == known.berth();
  });
  return found != running.end() ? found->get() : nullptr;
}

void Roster::run(std::shared_ptr<Migration> migration) {
  auto appointment = debriefs_.expect(migration->record());
  ScopedLock lock(mutex_);
  if (stopping_) return;
  migrations_.push_back(migration);
  migration_threads_.spawn([this, appointment, migration = std::move(migration)]() mutable {
    tell_of_change();
    do migration->run();
    while (replace_by_successor(migration));
    on_end_(*migration);
    Debriefs::Half own{migration->record(),    migration->vm_name(),     migration->peer_version(),
                       migration->recording(), migration->slow_faults(), migration->memory_bytes()};
    {
      ScopedLock end_lock(mutex_);
      std::erase(migrations_, migration);
    }
    migration->drop_fingerprints();
    migration.reset();  // The VM's memory is not kept for the debrief.
    debriefs_.hold(*appointment, own);
    if (under_way().empty()) trim_heap();
  });
}

// Only the migration holds the VM, so it stays until it has one.
bool Roster::replace_by_successor(std::shared_ptr<Migration>& migration) {
  for (bool has_warned = false;; std::this_thread::sleep_for(100ms)) {
    Result<std::shared_ptr<Migration>> next = migration->make_successor();
    if (!next && !std::exchange(has_warned, true)) {
      log::warn("cannot begin again",
                {{"vm", migration->vm_name()}, {"error", next.error().message}});
    }
    ScopedLock lock(mutex_);
    if (stopping_ || (next && !*next)) return false;
    if (!next) continue;
    std::ranges::replace(migrations_, migration, *next);
    migration.swap(*next);
    return true;
  }
}

Migrations Roster::under_way() {
  ScopedLock lock(mutex_);
  return migrations_;
}

std::vector<Record> Roster::records() {
  std::vector<Record> records;
  for (const auto& migration : under_way()) records.push_back(migration->record());
  return records;
}

Result<> Roster::check_room(Role role) {
  size_t count = std::ranges::count_if(under_way(), [&](const auto& migration) {
    Record record = migration->record();
    return record.role == role && (role == Role::kDestination || !has_ended(record.stage));
  });
  if (count < kMaxMigrations) return {};
  return fail(Error::Kind::kRefused, "{} migrations are under way already; try again later", count);
}

void Roster::tell_of_change() {
  on_change_.with([](const std::function<void()>& wake) {
    if (wake) wake();
  });
}

void Roster::stop() {
  ScopedLock lock(mutex_);
  stopping_ = true;
  for (const auto& migration : migrations_) migration->driver().stop();
}

}  // namespace pageferry
