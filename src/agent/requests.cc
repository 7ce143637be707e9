#include "agent/requests.h"

#include <algorithm>

#include "agent/config/config.h"
#include "net/endpoint.h"
#include "os/random.h"

namespace pageferry {
namespace {

using enum Error::Kind;

constexpr Duration kLongestCap = 366 * 24h;

Result<Cap> postcopy_cap_for(const v1::MigrateRequest& request) {
  if (!request.has_postcopy_cap()) return {};
  const v1::PostcopyCap& cap = request.postcopy_cap();
  auto is_sound = [](double seconds) { return seconds >= 0 && seconds <= to_seconds(kLongestCap); };
  if (!is_sound(cap.max_postcopy_s()) || !is_sound(cap.deadline_s()))
    return fail(kInvalid, "a cap on postcopy and its deadline lie between 0 and a year");
  return Cap{.max_postcopy = from_seconds(cap.max_postcopy_s()),
             .deadline = cap.has_deadline_s() ? from_seconds(cap.deadline_s()) : Cap::kNone,
             .has_own_deadline = cap.has_deadline_s(),
             .may_throttle = !cap.no_throttle()};
}

}  // namespace

Result<std::optional<Rate>> cap_for(double gbit) {
  if (gbit == 0) return std::nullopt;
  if (Rate rate = Rate::gbit(gbit); rate >= kSlowestRate && rate <= kFastestRate) return rate;
  return fail(kInvalid, "a cap is from {} to {}", format_rate(kSlowestRate),
              format_rate(kFastestRate));
}

Result<Record> record_for(const v1::MigrateRequest& request) {
  auto [address, port] = PF_TRY(parse_host_port(request.destination(), Config::Link().urgent_port));
  uint32_t bulk_port = request.bulk_port() != 0 ? request.bulk_port() : port + 1U;
  if (bulk_port > UINT16_MAX) return fail(kInvalid, "the bulk port {} is out of range", bulk_port);
  std::string peer = request.destination_name().empty() ? address : request.destination_name();
  if (std::max(address.size(), peer.size()) > kMaxHostBytes) {
    return fail(kInvalid, "a host's name has at most {} letters", kMaxHostBytes);
  }
  std::optional<Rate> cap = PF_TRY(cap_for(request.max_rate_gbit()));
  Cap postcopy_cap = PF_TRY(postcopy_cap_for(request));
  // There is no forecast without a pass.
  int64_t passes = std::max<int64_t>(request.precopy_passes(), postcopy_cap.is_set() ? 1 : 0);
  return Record{.role = Role::kSource,
                .id = draw_random<MigrationId>(),
                .peer = std::string_view(peer),
                .lend_pages = request.lend_pages(),
                .key = draw_random<FingerprintKey>(),
                .address = std::string_view(address),
                .urgent_port = port,
                .bulk_port = static_cast<uint16_t>(bulk_port),
                .fixed_passes = request.has_precopy_passes() ? passes : -1,
                .verify = request.verify(),
                .max_rate = cap.value_or(Rate()),
                .cap = postcopy_cap};
}

}  // namespace pageferry
