#include "fleet/clocks.h"

#include <algorithm>

namespace pageferry::fleet {
namespace {

// A smaller difference may only be the time that reports were on their way.
constexpr int64_t kLeastSkewMs = 1000;
constexpr double kLongestUpS = 100.0 * 365 * 86400;

std::optional<v1::ClockReading::Boot> date_boot(const Hosts& hosts, const std::string& name,
                                                Instant now, int64_t unix_ms) {
  auto found = hosts.find(name);
  if (found == hosts.end()) return std::nullopt;
  const Host& host = found->second;
  const double up_s = host.facts.up_s();
  if (!host.facts.has_up_s() || !(std::abs(up_s) < kLongestUpS)) return std::nullopt;
  v1::ClockReading::Boot boot;
  boot.set_host(name);
  boot.set_id(digest_of_boot(host.facts));
  boot.set_unix_ms(unix_ms - (now - host.heard + from_seconds(up_s)) / 1ms);
  return boot;
}

}  // namespace

void note_clock(v1::Intent& intent, const Hosts& hosts, Instant now, int64_t unix_ms) {
  v1::ClockReading& reading = *intent.mutable_clock();
  reading.set_version(intent.version());
  reading.clear_boots();
  for (const std::string& name : intent.witnesses().hosts()) {
    if (auto boot = date_boot(hosts, name, now, unix_ms)) *reading.add_boots() = *std::move(boot);
  }
}

// More than half of the boots have to agree, so one report that is late or false changes nothing.
bool convert_to_own_clock(v1::Intent& intent, const Hosts& hosts, Instant now, int64_t unix_ms) {
  if (intent.clock().version() != intent.version()) return false;
  std::vector<int64_t> skews;
  for (const v1::ClockReading::Boot& theirs : intent.clock().boots()) {
    auto ours = date_boot(hosts, theirs.host(), now, unix_ms);
    if (ours && ours->id() == theirs.id()) skews.push_back(ours->unix_ms() - theirs.unix_ms());
  }
  if (skews.empty()) return false;
  std::ranges::sort(skews);
  const auto skew = std::clamp<int64_t>(0, skews[(skews.size() - 1) / 2], skews[skews.size() / 2]);
  if (std::abs(skew) < kLeastSkewMs) return false;

  auto converted = [&](int64_t time) { return time != 0 ? time + skew : 0; };
  for (auto& [name, mark] : *intent.mutable_marks()) {
    mark.set_deadline_unix_ms(converted(mark.deadline_unix_ms()));
    mark.set_out_since_unix_ms(converted(mark.out_since_unix_ms()));
  }
  if (intent.has_rollout()) {
    v1::Rollout& rollout = *intent.mutable_rollout();
    rollout.set_started_unix_ms(converted(rollout.started_unix_ms()));
    rollout.set_resumed_unix_ms(converted(rollout.resumed_unix_ms()));
  }
  return true;
}

}  // namespace pageferry::fleet
