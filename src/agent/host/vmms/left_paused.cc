#include "agent/host/vmms/left_paused.h"

#include <unistd.h>

#include "agent/host/records/as_shown.h"
#include "base/resume_note.h"
#include "daemon/log.h"
#include "os/descriptor.h"

namespace pageferry {
namespace {

bool says_that_it_runs(const Fd& ledger) {
  RunNote note{};
  return ::pread(ledger.get(), &note, sizeof note, kRunNoteOffset) == sizeof note &&
         note == RunNote::kRuns;
}

}  // namespace

void LeftPaused::add(const std::string& id, const Vm& vm, const Fd& ledger) {
  Result<Fd> copy = duplicate(ledger.get());
  if (!copy)
    return log::warn("cannot keep a ledger", {{"id", id}, {"error", copy.error().message}});
  ScopedLock lock(mutex_);
  entries_[id] = {vm, *std::move(copy)};
}

void LeftPaused::note_resumed(const std::string& id) {
  constexpr RunNote kNote = RunNote::kRuns;
  ScopedLock lock(mutex_);
  if (auto entry = entries_.find(id); entry != entries_.end()) {
    std::ignore = ::pwrite(entry->second.ledger.get(), &kNote, sizeof kNote, kRunNoteOffset);
  }
}

// An entry lasts as long as its VMM, since another thread may yet save a record that it had read.
Result<> LeftPaused::catch_up(Metrics& metrics) {
  std::vector<std::string> resumed;
  {
    ScopedLock lock(mutex_);
    for (const auto& [id, entry] : entries_) {
      if (says_that_it_runs(entry.ledger)) resumed.push_back(id);
    }
    std::erase_if(entries_, [](const auto& each) {
      Vm vm = each.second.vm.lock();
      return !vm || !vm->alive();
    });
  }
  Result<> saved;
  for (const std::string& id : resumed) {
    std::optional<v1::Migration> past = history_.find(id);
    if (!past || !past->still_paused()) continue;
    Result<> one = history_.amend(id, [&](v1::Migration& ended) {
      if (!ended.still_paused()) return false;
      show_as_resumed(ended);
      if (ended.runs_twice()) {
        metrics.count_double_run();
        log::error("VM runs twice", {{"id", id}, {"vm", ended.vm()}, {"peer", ended.peer()}});
      }
      return true;
    });
    if (!one) saved = one;
  }
  return saved;
}

}  // namespace pageferry
