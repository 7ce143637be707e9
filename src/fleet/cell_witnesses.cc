// How the intent outlives its store, and how a planner knows that it has the latest.
//
// The intent names its witnesses. A version is safe once half of them have it on their disks, and a
// new planner must hear more than half, so it meets every safe version. Witnesses are replaced as
// in Raft's joint consensus: until the version that names the new ones is safe, both sets count.

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <tuple>

#include "fleet/cell.h"
#include "fleet/marks.h"

namespace pageferry::fleet {
namespace {

using Names = google::protobuf::RepeatedPtrField<std::string>;

constexpr size_t kWitnesses = 5;

int needed_to_confirm(int witnesses) { return (witnesses + 1) / 2; }
int needed_to_trust(int witnesses) { return witnesses / 2 + 1; }

bool can_keep_a_copy(const Host& host) { return host.present && host.disk_problem.empty(); }
// One whose disk was emptied has forgotten what it confirmed.
bool shows_a_copy(const Host& host) { return host.present && host.copy_version != 0; }

// Whether enough of the witnesses pass the test, and enough of the former ones too.
bool has_quorum(const v1::Witnesses& witnesses, const Hosts& hosts, auto needed, auto test) {
  auto passes = [&](const std::string& name) {
    auto host = hosts.find(name);
    return host != hosts.end() && test(host->second);
  };
  auto are_enough = [&](const Names& names) {
    return std::ranges::count_if(names, passes) >= needed(names.size());
  };
  return are_enough(witnesses.hosts()) &&
         (witnesses.former().empty() || are_enough(witnesses.former()));
}

bool is_among(const Names& names, const Host& host) {
  return std::ranges::find(names, host.name) != names.end();
}

// It prefers hosts that are in service, then racks that have no witness, then the current ones.
// The names are in order.
std::vector<std::string> choose_witnesses(const Hosts& hosts, const Names& current, auto is_fit) {
  struct Candidate {
    const Host* host;
    bool is_new;
    int in_its_rack = 0;
  };
  std::vector<Candidate> candidates;
  for (const auto& [name, host] : hosts) {
    if (is_fit(host)) candidates.push_back({&host, !is_among(current, host)});
  }
  std::vector<std::string> chosen;
  while (chosen.size() < kWitnesses && !candidates.empty()) {
    auto best = std::ranges::min_element(candidates, {}, [](const Candidate& one) {
      return std::tuple(one.host->closed, one.in_its_rack, one.is_new);
    });
    const Host& host = *best->host;
    candidates.erase(best);
    chosen.push_back(host.name);
    for (Candidate& other : candidates) {
      if (other.host->facts.rack() == host.facts.rack()) ++other.in_its_rack;
    }
  }
  std::ranges::sort(chosen);
  return chosen;
}

std::string names_of(const v1::Witnesses& witnesses) {
  std::set<std::string> names(witnesses.hosts().begin(), witnesses.hosts().end());
  names.insert(witnesses.former().begin(), witnesses.former().end());
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

bool Cell::has_heard_witnesses() const {
  return has_quorum(intent_.witnesses(), hosts_, needed_to_trust, shows_a_copy);
}

bool Cell::can_confirm() const {
  return has_quorum(intent_.witnesses(), hosts_, needed_to_confirm, can_keep_a_copy);
}

// In a small cell every rollout takes too many witnesses away for a while.
bool Cell::awaits_only_reboots() const {
  auto will_keep_a_copy = [&](const Host& host) {
    return can_keep_a_copy(host) ||
           (!host.present && !mark_of(intent_, host.name).granted_boot().empty());
  };
  return is_deciding() && !can_confirm() &&
         has_quorum(intent_.witnesses(), hosts_, needed_to_confirm, will_keep_a_copy);
}

std::string Cell::doubt() const {
  std::string why;
  if (intent_.witnesses().hosts().empty()) {
    why = "neither etcd nor any host has an intent, so the cell is new or has lost it";
  } else if (!trusts_intent_) {
    why = fmt::format("changes may have been lost: too few of the witnesses ({}) show a copy",
                      names_of(intent_.witnesses()));
  } else if (intent_.lost_changes()) {
    why = "changes were lost with etcd's data";
  } else if (!can_confirm()) {
    why = fmt::format("too few of the witnesses ({}) can keep a copy of a change",
                      names_of(intent_.witnesses()));
  } else {
    return "";
  }
  return why + "; check `pageferry hosts`, and go on with `pageferry accept-intent`";
}

Result<> Cell::accept_intent() {
  if (doubt().empty()) return {};
  std::vector<std::string> chosen = choose_witnesses(hosts_, {}, can_keep_a_copy);
  if (chosen.empty()) return fail("no host that can keep a copy of the intent is reporting");
  trust_intent();
  take_in_lineages();
  enroll_hosts();
  touch();
  v1::Witnesses& witnesses = *intent_.mutable_witnesses();
  witnesses.mutable_hosts()->Assign(chosen.begin(), chosen.end());
  witnesses.clear_former();
  witnesses.set_replaced_in(intent_.version());
  intent_.clear_lost_changes();
  pause_if_running("an operator accepted an intent that may lack changes");
  return {};
}

// Witnesses are given every version of the intent. The others get the latest, one in each poll.
void Cell::tend_copies() {
  // Until then, a host's copy may be all that could tell the next planner of the loss.
  if (stored_ < loss_noted_in_) return;
  const v1::Witnesses& witnesses = intent_.witnesses();
  Host* stalest = nullptr;
  std::vector<uint64_t> versions;
  for (auto& [name, host] : hosts_) {
    if (!host.present) continue;
    if (stored_ != 0 && std::exchange(host.needs_copy, false)) host.copy_offered = 0;
    if (is_among(witnesses.hosts(), host) || is_among(witnesses.former(), host)) {
      versions.push_back(std::min(host.copy_version, stored_));
      if (host.offer_copy(stored_)) host.ask();
    } else if (stalest == nullptr || host.copy_offered < stalest->copy_offered) {
      stalest = &host;
    }
  }
  if (stalest != nullptr) stalest->offer_copy(stored_);

  for (uint64_t version : versions) {
    auto has_it = [&](const Host& host) { return host.copy_version >= version; };
    if (has_quorum(witnesses, hosts_, needed_to_confirm, has_it)) safe_ = std::max(safe_, version);
  }
}

void Cell::tend_witnesses() {
  v1::Witnesses& witnesses = *intent_.mutable_witnesses();
  if (safe_ < witnesses.replaced_in()) return;
  if (!witnesses.former().empty()) {
    witnesses.clear_former();
    touch();
  }
  if (!can_confirm()) return;
  auto is_fit = [&](const Host& host) {
    return can_keep_a_copy(host) && (shows_a_copy(host) || is_among(witnesses.hosts(), host)) &&
           !may_reboot(mark_of(intent_, host.name), host);
  };
  std::vector<std::string> chosen = choose_witnesses(hosts_, witnesses.hosts(), is_fit);
  if (chosen.empty() || std::ranges::equal(chosen, witnesses.hosts())) return;
  witnesses.mutable_former()->Swap(witnesses.mutable_hosts());
  witnesses.mutable_hosts()->Assign(chosen.begin(), chosen.end());
  touch();
  witnesses.set_replaced_in(intent_.version());
}

}  // namespace pageferry::fleet
