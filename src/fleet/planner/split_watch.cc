#include "fleet/planner/split_watch.h"

#include <fmt/ranges.h>

#include <functional>
#include <set>

#include "base/fleet_timing.h"
#include "fleet/planner/leader_lease.h"

namespace pageferry::fleet {
namespace {

constexpr Duration kBetweenLooks = 1s;
// A cluster that starts gives each lease its whole time again, and that of an election on top.
constexpr Duration kLifeOfAStaleLease = 3 * kPlannerLease;

Result<> check_one_cluster(const std::map<std::string, etcd::TxnResponse>& answers) {
  std::map<uint64_t, std::vector<std::string>> clusters;
  for (const auto& [address, answer] : answers)
    clusters[answer.header().cluster_id()].push_back(address);
  if (clusters.size() <= 1) return {};
  return fail(
      "etcd is split: [{}] and [{}] are different clusters; stop the members that a restore has "
      "replaced, and wipe their data",
      fmt::join(clusters.begin()->second, ", "), fmt::join(clusters.rbegin()->second, ", "));
}

}  // namespace

SplitWatch::SplitWatch(Etcd store, const std::string& cell)
    : question_(LeaderLease::test_for_vacancy(cell)) {
  replace_store(std::move(store));
  thread_ = std::jthread(std::bind_front(&SplitWatch::watch, this));
}

void SplitWatch::watch(const std::stop_token& stop) {
  std::stop_callback wake(stop, [this] { bell_.ring(); });
  for (Instant had_one = now(); !stop.stop_requested(); bell_.wait(now() + kBetweenLooks)) {
    const std::map<std::string, etcd::TxnResponse> answers = store_.load().ask_each(question_);
    std::set<uint64_t> with_a_planner;
    for (const auto& [address, answer] : answers) {
      if (!answer.succeeded()) with_a_planner.insert(answer.header().cluster_id());
    }
    if (with_a_planner.size() <= 1) had_one = now();
    latest_.store(Finding{check_one_cluster(answers),
                          with_a_planner.size() > 1 && now() > had_one + kLifeOfAStaleLease});
  }
}

}  // namespace pageferry::fleet
