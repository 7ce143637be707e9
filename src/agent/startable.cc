#include "agent/startable.h"

#include <sched.h>

#include <future>

#include "agent/membership/fleet_member.h"
#include "agent/sockets.h"

namespace pageferry {

Result<> keep_to(const std::vector<unsigned>& cpus) {
  if (cpus.empty()) return {};
  cpu_set_t set;
  CPU_ZERO(&set);
  for (unsigned cpu : cpus) CPU_SET(cpu, &set);
  if (::sched_setaffinity(0, sizeof set, &set) == 0) return {};
  return fail(Error::Kind::kInvalid,
              "threads.cpus names no core that this process may use: compare it with `lscpu`");
}

Result<> check_startable(const Config& config) {
  PF_TRY(std::async(std::launch::async, keep_to, config.threads.cpus).get());
  PF_TRY(Sockets::check(config));
  return FleetMember::check(config);
}

}  // namespace pageferry
