#include "fleet/planner/split_watch.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "base/fleet_timing.h"
#include "fleet/planner/leader_lease.h"

namespace pageferry::fleet {
namespace {

constexpr Duration kBetweenLooks = 1s;
// A cluster that starts gives each lease its whole time again, and that of an election on top.
constexpr Duration kLifeOfAStaleLease = 3 * kPlannerLease;

struct Cluster {
  Membership first;
  std::vector<std::string> addresses;
  bool has_planner = false;
};

std::vector<Cluster> clusters_in(const std::map<std::string, Etcd::Answer>& answers) {
  std::vector<Cluster> clusters;
  for (const auto& [address, answer] : answers) {
    const Membership& member = answer.from;
    auto known = std::ranges::find_if(
        clusters, [&](const Cluster& one) { return one.first.may_share_cluster_with(member); });
    Cluster& cluster = known != clusters.end() ? *known : clusters.emplace_back(Cluster{member});
    cluster.addresses.push_back(address);
    cluster.has_planner |= !answer.succeeded;
  }
  return clusters;
}

Result<> check_one_cluster(const std::vector<Cluster>& clusters) {
  if (clusters.size() <= 1) return {};
  return fail(
      "etcd is split: [{}] and [{}] are different clusters; stop the members that a restore has "
      "replaced, and wipe their data",
      fmt::join(clusters.front().addresses, ", "), fmt::join(clusters.back().addresses, ", "));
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
    const std::map<std::string, Etcd::Answer> answers = store_.load().ask_each(question_);
    const std::vector<Cluster> clusters = clusters_in(answers);
    const auto planners = std::ranges::count_if(clusters, &Cluster::has_planner);
    if (planners <= 1) had_one = now();
    Finding finding{check_one_cluster(clusters),
                    planners > 1 && now() > had_one + kLifeOfAStaleLease};
    for (const auto& [address, answer] : answers) {
      if (!finding.one_cluster) finding.split.push_back(answer.from);
    }
    latest_.store(std::move(finding));
  }
}

}  // namespace pageferry::fleet
