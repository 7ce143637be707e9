#include "agent/examination.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <ranges>
#include <sstream>

#include "agent/host/resources/command.h"
#include "agent/host/resources/headroom.h"
#include "agent/host/resources/processes.h"
#include "agent/libvirt/libvirtd.h"
#include "daemon/printable.h"
#include "vmm/socket.h"

namespace pageferry {
namespace {

namespace fs = std::filesystem;

Result<> try_writing_in(const fs::path& directory) {
  Fd file(::open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  bool can_write = file ? ::write(file.get(), "?", 1) == 1
                        : errno == EOPNOTSUPP && ::access(directory.c_str(), W_OK) == 0;
  if (can_write) return {};
  return fail_errno("the agent cannot keep its records in {}", directory.native());
}

// An agent that was once run as root leaves folders that its own user cannot write.
Result<> check_state_dir(const fs::path& directory) {
  PF_TRY(try_writing_in(directory));
  std::error_code error;
  for (fs::directory_iterator each(directory, error), end; each != end; each.increment(error)) {
    if (each->is_directory(error) && each->path().filename() != "lost+found") {
      PF_TRY(try_writing_in(each->path()));
    }
  }
  return {};
}

Result<> check_sources(const Config& config) {
  if (!config.migration.sources.empty()) return {};
  return fail("it takes VMs from no host: name the other hosts there, and restart the agent");
}

Result<> check_libvirtd(const Config& config) {
  std::error_code ignored;
  if (!fs::exists(config.libvirt.run_dir, ignored)) return {};
  return check_answers(config.libvirt.run_dir / "../libvirt-sock-ro");
}

}  // namespace

uint64_t digest_of(const std::optional<TlsFiles>& tls) {
  if (!tls) return 0;
  std::ostringstream all;
  for (const fs::path& file : {tls->ca, tls->certificate, tls->crl}) {
    all << std::ifstream(file).rdbuf();
    all.clear();
  }
  return XXH3_64bits(all.view().data(), all.view().size());
}

Result<> call_as_a_vmm(const fs::path& socket) {
  PF_TRY(vmm::connect_to_agent(socket));
  return {};
}

v1::Examination examine_agent(const Config& config, const AgentState& state) {
  v1::Examination found;
  found.mutable_settings()->insert(config.written.begin(), config.written.end());
  found.set_tls_digest(state.tls_digest);
  auto note = [&](const char* name, const Result<>& result, bool is_problem = true) {
    if (result) return;
    v1::Examination::Lack& lack = *found.add_lacks();
    lack.set_name(name);
    lack.set_detail(printable(result.error().message));
    lack.set_is_problem(is_problem);
  };
  note("state_dir", check_state_dir(config.state_dir));
  note("migration.sources", check_sources(config));
  note("launcher", check_program(config.launcher.command));
  note("migrate_command", check_program(config.libvirt.migrate_command));
  note("postcopy_command", check_program(config.libvirt.postcopy_command));
  note("limits", check_headroom_for_migration(0));
  note("arrivals", state.takes_vms, /*is_problem=*/false);
  note("last launch", state.last_launch, /*is_problem=*/false);
  note("libvirtd", check_libvirtd(config), /*is_problem=*/false);
  if (!config.fleet.planners.empty())
    note("reboots", check_sees_every_process(root_of_host(config)), /*is_problem=*/false);
  if (!config.metrics.listen.empty() && !state.serves_metrics) {
    note("metrics", fail("they are not served, so no alert can fire; the agent's log says why"),
         /*is_problem=*/false);
  }
  return found;
}

}  // namespace pageferry
