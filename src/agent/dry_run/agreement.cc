#include "agent/dry_run/agreement.h"

#include "agent/dry_run/inquiry.h"
#include "agent/migration/dial.h"
#include "net/names.h"
#include "os/random.h"

namespace pageferry {
namespace {

constexpr Duration kPatience = 5s;

Result<> check_fit(const wire::Prospect& prospect) {
  if (!prospect.obstacle.view().empty()) return fail("{}", prospect.obstacle.view());
  for (const wire::Prospect::Pool& pool : prospect.pools) {
    if (pool.free_bytes >= pool.needed_bytes) continue;
    return fail("it has {} free in pages of {}, and needs {}", format_size(pool.free_bytes),
                format_size(pool.page_bytes), format_size(pool.needed_bytes));
  }
  return {};
}

}  // namespace

Result<std::string> agree_with_destination(const Host& host, const Vm& vm,
                                           const std::string& address) {
  std::vector<std::string> names = PF_TRY(
      ask_resolver<std::vector<std::string>>(host, [address] { return names_for(address); }));
  auto rest = [&host, deadline = now() + kPatience](Instant) -> Result<> {
    if (host.is_stopping) return fail("the agent is stopping");
    if (now() < deadline) return {};
    return fail("no answer within {}", format_duration(kPatience));
  };
  std::optional<Error> first_error;
  for (const std::string& name : names) {
    Record record{.id = draw_random<MigrationId>(),
                  .peer = std::string_view(name),
                  .address = std::string_view(address),
                  .urgent_port = host.config.link.urgent_port,
                  .bulk_port = host.config.link.bulk_port};
    // The traits are left to the migration. After a refusal here, QEMU's own would take the VM to
    // vCPUs that cannot run it.
    Result<Inquiry> inquiry = inquire(host, record, vm, rest);
    if (!inquiry) {
      if (!first_error) first_error = inquiry.error();
      continue;
    }
    if (Result<> fits = check_fit(inquiry->prospect); !fits) {
      return fail("the agent on {} would not take it: {}", name, fits.error().message);
    }
    return name;
  }
  return fail("no agent on {} answered: {}", names.front(), first_error->message);
}

}  // namespace pageferry
