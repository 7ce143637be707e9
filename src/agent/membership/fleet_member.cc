#include "agent/membership/fleet_member.h"

#include <linux/magic.h>
#include <sys/utsname.h>
#include <sys/vfs.h>

#include "agent/host/resources/host_facts.h"
#include "agent/host/resources/processes.h"
#include "agent/libvirt/domains.h"
#include "agent/membership/foreign_vms.h"
#include "agent/membership/packaged_mover.h"
#include "agent/membership/uplink.h"
#include "daemon/printable.h"
#include "net/certs.h"
#include "net/endpoint.h"
#include "vmm/presence.h"

namespace pageferry {
namespace {

// VMMs that are not stalled attach again within a tenth of this.
constexpr Duration kReattachTime = 500ms;

Result<> check_all_attached(const std::filesystem::path& socket, std::span<const v1::Vm> vms) {
  std::vector<vmm::PresenceId> attached;
  for (const v1::Vm& vm : vms) attached.push_back(vm.presence_id());
  return vmm::check_all_attached(socket, std::move(attached));
}

Result<v1::HostFacts> fixed_facts(const Config& config, const std::string& name) {
  const Config::Fleet& fleet = config.fleet;
  v1::HostFacts facts;
  facts.set_boot_id(read_boot_id(fleet.boot_id_file));
  if (facts.boot_id().empty()) {
    return fail(Error::Kind::kInvalid, "{} holds no boot id; check fleet.boot_id_file",
                fleet.boot_id_file.native());
  }
  if (utsname system{}; ::uname(&system) == 0)
    facts.set_kernel(printable(fmt::format("{} {}", system.release, system.version)));
  facts.set_rack(fleet.rack);
  facts.set_ties_ids_to_vmms(true);
  facts.set_obeys_cancel(true);
  facts.set_address(
      join_host_port(fleet.address.empty() ? name : fleet.address, config.link.urgent_port));
  facts.set_bulk_port(config.link.bulk_port);
  facts.set_link_gbit(config.link.rate.as_gbit());
  return facts;
}

// A boot id that is not the kernel's is written as its host boots.
Instant time_of_boot(const std::filesystem::path& boot_id_file) {
  struct statfs kind{};
  std::error_code error;
  auto written = std::filesystem::last_write_time(boot_id_file, error);
  if (!error && ::statfs(boot_id_file.c_str(), &kind) == 0 && kind.f_type != PROC_SUPER_MAGIC) {
    return now() - (std::filesystem::file_time_type::clock::now() - written);
  }
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  return now() - up.tv_sec * 1s - up.tv_nsec * 1ns;
}

v1::HostFacts with_pools(v1::HostFacts facts, std::span<const RegionShape> pools) {
  for (auto [bytes, page_bytes] : pools) {
    v1::Pool& pool = *facts.add_pools();
    pool.set_bytes(bytes);
    pool.set_page_bytes(page_bytes);
  }
  return facts;
}

Result<std::vector<std::shared_ptr<grpc::Channel>>> dial_planners(const Config::Fleet& fleet,
                                                                  const Credentials& credentials) {
  std::vector<std::shared_ptr<grpc::Channel>> planners;
  for (const std::string& address : fleet.planners) {
    planners.push_back(PF_TRY(dial(credentials, address, kPlannerPort, planner_name(fleet.cell))));
  }
  return planners;
}

}  // namespace

Result<> FleetMember::check(const Config& config) {
  if (config.fleet.planners.empty()) return {};
  if (!config.tls) {
    return fail(Error::Kind::kInvalid, "a fleet needs TLS: drop --insecure-no-tls or [fleet]");
  }
  for (const std::string& address : config.fleet.planners) {
    PF_TRY(parse_host_port(address, kPlannerPort));
  }
  PF_TRY(fixed_facts(config, ""));
  return {};
}

Result<std::unique_ptr<FleetMember>> FleetMember::start(const Config& config, Control& control) {
  if (config.fleet.planners.empty()) return nullptr;
  PF_TRY(check(config));
  Credentials credentials = PF_TRY(Credentials::load(*config.tls));
  Channels planners = PF_TRY(dial_planners(config.fleet, credentials));
  v1::HostFacts fixed = PF_TRY(fixed_facts(config, credentials.name));
  auto facts =
      [fixed, &control, booted = time_of_boot(config.fleet.boot_id_file),
       memory = config.fleet.memory, mover = std::make_shared<PackagedMover>(config.libvirt),
       domains = std::make_shared<Domains>(config.libvirt.run_dir)](std::span<const v1::Vm> vms) {
        v1::HostFacts present = with_pools(fixed, memory.empty() ? memory_for_vms(vms) : memory);
        Result<> complete = control.check_before_a_reboot(vms);
        Result<> has_all_domains = domains->check_all_among(vms);
        if (complete) complete = has_all_domains;
        if (!complete) present.set_unaccounted(printable(complete.error().message));
        for (const v1::Vm& vm : vms) {
          const std::optional<bool> has_arrived = domains->has_arrived(vm);
          if (!has_arrived) continue;
          (*present.mutable_incoming_qemus())[vm.pid()] = *has_arrived;
          if (std::optional<int64_t> started = domains->started_unix_ms(vm))
            (*present.mutable_incoming_since_unix_ms())[vm.pid()] = *started;
        }
        for (uint32_t qemu : mover->refused_among(vms, *domains))
          present.add_refused_as_novas(qemu);
        present.set_up_s(to_seconds(now() - booted));
        return present;
      };

  std::unique_ptr<FleetMember> member(new FleetMember(config, control, fixed.boot_id()));
  member->uplink_ = std::make_unique<Uplink>(
      control, member->store_, std::move(planners), facts, [&bell = member->bell_] { bell.ring(); },
      std::bind_front(&ForeignVms::list, std::make_shared<ForeignVms>(root_of_host(config))));
  control.on_change([&bell = member->bell_] { bell.ring(); });
  member->thread_ = std::jthread(std::bind_front(&FleetMember::run, member.get()));
  return member;
}

FleetMember::FleetMember(const Config& config, Control& control, const std::string& boot_id)
    : config_(config.fleet),
      vmm_socket_(config.local.vmm_socket),
      control_(control),
      store_(config.state_dir, vmm_socket_, boot_id, [this] { bell_.ring(); }) {}

FleetMember::~FleetMember() {
  control_.on_change({});
  thread_.request_stop();
  bell_.ring();
}

Result<> FleetMember::replace_certificates(const Credentials& credentials) {
  fresh_channels_.store(PF_TRY(dial_planners(config_, credentials)));
  bell_.ring();
  return {};
}

void FleetMember::run(std::stop_token stop) {
  // This only spares the planner a report in which VMs are missing.
  Instant reattached_by = now() + kReattachTime;
  while (now() < reattached_by && !check_all_attached(vmm_socket_, control_.vms())) {
    std::this_thread::sleep_for(10ms);
  }
  while (!stop.stop_requested()) {
    Channels fresh = fresh_channels_.with([](Channels& slot) { return std::exchange(slot, {}); });
    if (!fresh.empty()) uplink_->replace_channels(std::move(fresh));
    bell_.wait(uplink_->step());
  }
}

}  // namespace pageferry
