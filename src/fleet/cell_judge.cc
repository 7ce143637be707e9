// How a rollout counts its moves, and when it pauses itself.

#include <algorithm>

#include "base/fleet_timing.h"
#include "fleet/cell.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

constexpr int kJudgedMoves = 100;

}  // namespace

// The counts and the mark are stored together, and agents retell their endings to a new planner.
// So each move counts once, whichever planners die. That needs no write for each move.
void Cell::judge_endings(Host& from) {
  if (from.unjudged.empty()) return;
  auto mark = intent_.mutable_marks()->find(from.name);
  bool is_marked = mark != intent_.mutable_marks()->end();
  for (const Ending& ending : std::exchange(from.unjudged, {})) {
    // Without a mark, a move that was not seen under way may be from long ago.
    bool is_new = !ending.move.to.empty();
    if (is_marked && !ending.migration.id().empty()) {
      is_new = std::ranges::count(mark->second.counted(), digest_of(ending.migration)) == 0;
    }
    if (is_new) judge(from, ending);
  }
  if (is_marked) mark->second.mutable_counted()->Assign(from.ended.begin(), from.ended.end());
}

void Cell::judge(const Host& from, const Ending& ending) {
  const v1::Migration& migration = ending.migration;
  if (!is_active(intent_.rollout()) && !counts_for_rollout(intent_, from.name)) return;
  if (migration.outcome() == v1::OUTCOME_CANCELLED) return;
  v1::Rollout& current = *intent_.mutable_rollout();
  bool failed = migration.outcome() != v1::OUTCOME_COMPLETED;
  current.set_moves_failed(current.moves_failed() + (failed ? 1 : 0));
  current.set_moves_completed(current.moves_completed() + (failed ? 0 : 1));
  if (failed || current.moves_completed() % kRetoldEndings == 0) touch();
  auto& latest = *current.mutable_latest_failed();
  latest.Add(failed);
  if (latest.size() > kJudgedMoves) latest.erase(latest.begin());

  size_t failures = std::ranges::count(latest, true);
  double limit_ms = fault_limit_ms(from, ending);
  std::string route = fmt::format("{} from {} to {}", migration.vm(), from.name, migration.peer());
  std::string why;
  if (migration.outcome() == v1::OUTCOME_LOST) {
    why = fmt::format("the move of {} LOST the VM", route);
  } else if (migration.outcome() == v1::OUTCOME_UNKNOWN) {
    why = fmt::format("the move of {} may have lost the VM", route);
  } else if (failed && failures >= current.plan().max_failures()) {
    why = fmt::format("{} of the latest {} moves failed, last that of {}: {}", failures,
                      latest.size(), route, migration.reason());
  } else if (migration.faults().p99_ms() > limit_ms) {
    why = fmt::format("the move of {} had a fault p99 of {:.1f} ms, and its limit is {:.1f} ms",
                      route, migration.faults().p99_ms(), limit_ms);
  }
  if (!why.empty()) std::ignore = pause_rollout(why);
}

// Of a move that ended before this term, only its destination can tell the pages.
double Cell::fault_limit_ms(const Host& from, const Ending& ending) const {
  const Vm* vm = &ending.move.vm;
  if (vm->memory.total() == 0) {
    auto to = hosts_.find(ending.migration.peer());
    vm = to == hosts_.end() ? nullptr : to->second.find(ending.migration.vm());
  }
  uint64_t page = vm != nullptr ? vm->memory.largest_page() : kGiB;
  return intent_.rollout().plan().max_fault_p99_ms() + to_seconds(from.link().time_for(page)) * 1e3;
}

}  // namespace pageferry::fleet
