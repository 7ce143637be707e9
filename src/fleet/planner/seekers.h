#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "base/fleet_timing.h"
#include "fleet/marks.h"
#include "pageferry/v1/fleet.pb.h"

namespace pageferry::fleet {

// The hosts that call a planner which stands by. One keeps doing so only while it cannot attend the
// planner that is in office.
class Seekers {
 public:
  // A host that has just booted tries the planners in order, so its earlier calls do not count.
  void note_call(const std::string& host, const std::string& boot_id, Instant now) {
    std::erase_if(calls_, [&](const auto& entry) { return now > entry.second.last + kLongestGap; });
    Calls& calls = calls_.try_emplace(host, boot_id, now, now).first->second;
    if (calls.boot_id != boot_id) calls = {boot_id, now, now};
    calls.last = now;
  }

  bool has_any(Instant now) const {
    return std::ranges::any_of(calls_, [&](const auto& entry) { return has(entry.first, now); });
  }

  // If so, that planner can confirm nothing. This one could, and would serve no fewer hosts.
  bool has_most_of(const v1::Intent& intent, Instant now) const {
    auto seeks = [&](const std::string& host) { return has(host, now); };
    int lead = 0;
    for (const auto& [host, member] : intent.hosts()) {
      bool is_in_service = !is_called_dead(intent, host) && is_blank(mark_of(intent, host));
      lead += seeks(host) ? 1 : is_in_service ? -1 : 0;
    }
    const auto& witnesses = intent.witnesses().hosts();
    return lead >= 0 && 2 * std::ranges::count_if(witnesses, seeks) > witnesses.size();
  }

 private:
  // In between, a host tries the others.
  static constexpr Duration kLongestGap = 3 * kFleetSilence;
  static constexpr Duration kPatience = 4 * kFleetSilence;

  struct Calls {
    std::string boot_id;
    Instant first;
    Instant last;
  };

  bool has(const std::string& host, Instant now) const {
    auto found = calls_.find(host);
    return found != calls_.end() && found->second.last >= found->second.first + kPatience &&
           now <= found->second.last + kLongestGap;
  }

  std::map<std::string, Calls> calls_;
};

}  // namespace pageferry::fleet
