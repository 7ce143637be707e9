#include "link/commands.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "os/wait.h"

namespace pageferry::link {
namespace {

using Json = nlohmann::json;

int64_t to_ns(Instant at) { return at.time_since_epoch().count(); }
double to_us(Duration time) { return static_cast<double>(time.count()) / 1e3; }
double to_kib(uint64_t bytes) { return static_cast<double>(bytes) / kKiB; }

Result<> check_keys(const Json& command, std::initializer_list<std::string_view> known) {
  for (const auto& item : command.items()) {
    if (std::ranges::count(known, item.key()) == 0) return fail("unknown key '{}'", item.key());
  }
  return {};
}

Result<double> read_number(const Json& command, const char* key, double least, double most) {
  Json value = command.value(key, Json(0));
  if (value.is_number() && value >= least && value <= most) return value.get<double>();
  return fail("'{}' must be a number from {} to {}", key, least, most);
}

Result<Window> read_period(const Json& command) {
  double milliseconds = PF_TRY(read_number(command, "for_ms", 0, 1e9));
  Instant start = now();
  return Window{start, start + from_seconds(milliseconds / 1e3)};
}

Result<std::optional<Channel>> read_channel(const Json& command) {
  Json name = command.value("channel", Json("all"));
  if (name == "urgent") return Channel::kUrgent;
  if (name == "bulk") return Channel::kBulk;
  if (name == "all") return std::nullopt;
  return fail("'channel' must be urgent, bulk or all");
}

Result<std::vector<Window>> read_windows(const Json& list) {
  auto is_window = [](const Json& pair) {
    return pair.is_array() && pair.size() == 2 && pair[0].is_number() && pair[1].is_number() &&
           pair[0] >= 0 && pair[0] <= pair[1] && pair[1] < 9e18;
  };
  if (!list.is_array() || !std::all_of(list.begin(), list.end(), is_window)) {
    return fail("'windows' must be a list of [from, to] in nanoseconds, with 0 <= from <= to");
  }
  std::vector<Window> windows;
  for (const Json& pair : list) {
    windows.push_back(
        {Instant(Duration(pair[0].get<int64_t>())), Instant(Duration(pair[1].get<int64_t>()))});
  }
  return windows;
}

Result<Json> inject(Link& link, Fault::Kind kind, const Json& command) {
  PF_TRY(check_keys(command, {"do", "channel", "for_ms"}));
  std::optional<Channel> channel = PF_TRY(read_channel(command));
  Window period = PF_TRY(read_period(command));
  link.inject({kind, channel, period.to});
  return Json{{"at_ns", to_ns(period.from)}};
}

Result<Json> throttle(Link& link, const Json& command) {
  PF_TRY(check_keys(command, {"do", "channel", "gbit", "for_ms"}));
  if (PF_TRY(read_channel(command))) return fail("a throttle slows the whole link: drop 'channel'");
  double gbit = PF_TRY(read_number(command, "gbit", 0.001, 1e4));
  Window period = PF_TRY(read_period(command));
  link.throttle(Rate::gbit(gbit), period);
  return Json{{"at_ns", to_ns(period.from)}};
}

Json to_json(const std::vector<Meter::Row>& rows) {
  Json list = Json::array();
  for (const Meter::Row& row : rows) {
    list.push_back(
        {to_ns(row.start), row.bytes, to_kib(row.queue_max), to_kib(row.bulk_ahead_max)});
  }
  return list;
}

Result<Json> stats(Link& link, const Json& command) {
  PF_TRY(check_keys(command, {"do", "windows", "series"}));
  std::vector<Window> windows = {{link.started(), now()}};
  if (command.contains("windows")) windows = PF_TRY(read_windows(command["windows"]));
  Errors errors = link.errors();  // First, since copying the meter makes the link late.
  Meter meter = link.meter();
  Meter::Summary summary = meter.summarise(windows);
  Link::Losses losses = link.losses();
  Json reply = {{"bytes", meter.total_bytes()},
                {"urgent_bytes", meter.urgent_bytes()},
                {"repeated_bytes", meter.repeated_bytes()},
                {"dropped", losses.dropped},
                {"lost", losses.lost},
                {"tenant_dropped", losses.tenant_dropped},
                {"window_bytes", summary.bytes},
                {"window_tenant_bytes", summary.tenant_bytes},
                {"busy_share", summary.busy_share},
                {"bulk_ahead_samples", summary.bulk_ahead_samples},
                {"bulk_ahead_p99_kib", to_kib(summary.bulk_ahead_p99)},
                {"bulk_ahead_max_kib", to_kib(summary.bulk_ahead_max)},
                {"queue_max_kib", to_kib(summary.queue_max)},
                {"late_p99_us", to_us(errors.total.p99())},
                {"late_max_us", to_us(errors.total.max())},
                {"read_late_p99_us", to_us(errors.reading.p99())},
                {"read_late_max_us", to_us(errors.reading.max())}};
  if (command.value("series", Json()) == true) reply["series"] = to_json(meter.series(windows));
  return reply;
}

Result<Json> forget_lateness(Link& link, const Json& command) {
  PF_TRY(check_keys(command, {"do"}));
  link.forget_errors();
  return Json{{"at_ns", to_ns(now())}};
}

Result<Json> dispatch(Link& link, const Json& command) {
  if (!command.is_object()) return fail("a command must be a JSON object on one line");
  Json verb = command.value("do", Json());
  if (verb == "reset") return inject(link, Fault::Kind::kReset, command);
  if (verb == "blackhole") return inject(link, Fault::Kind::kBlackhole, command);
  if (verb == "stall") return inject(link, Fault::Kind::kStall, command);
  if (verb == "corrupt") return inject(link, Fault::Kind::kCorrupt, command);
  if (verb == "throttle") return throttle(link, command);
  if (verb == "stats") return stats(link, command);
  if (verb == "forget_lateness") return forget_lateness(link, command);
  return fail("'do' must be reset, blackhole, stall, corrupt, throttle, stats or forget_lateness");
}

}  // namespace

std::string execute(Link& link, std::string_view line) {
  Result<Json> reply = dispatch(link, Json::parse(line, nullptr, /*allow_exceptions=*/false));
  return (reply ? *reply : Json{{"error", reply.error().message}}).dump();
}

}  // namespace pageferry::link
