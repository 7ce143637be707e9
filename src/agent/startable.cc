#include "agent/startable.h"

#include <sched.h>

#include <future>

#include "agent/host/records/state_file.h"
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

Result<> check_restartable(const Config& next, const Config& present) {
  std::error_code error;
  const bool is_another = std::filesystem::exists(next.state_dir, error) &&
                          !std::filesystem::equivalent(next.state_dir, present.state_dir, error);
  if (is_another) PF_TRY(state_file::lock_directory(next.state_dir));
  return Sockets::check_ports(next.link, present.link);
}

}  // namespace pageferry
