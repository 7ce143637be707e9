#include "agent/membership/fleet_member.h"

#include <fstream>

#include "agent/host/host_facts.h"
#include "agent/membership/uplink.h"
#include "daemon/log.h"
#include "net/certs.h"
#include "net/endpoint.h"

namespace pageferry {
namespace {

// VMMs attach again within a tenth of this.
constexpr Duration kReattachTime = 500ms;

Result<v1::HostFacts> fixed_facts(const Config& config, const std::string& name) {
  const Config::Fleet& fleet = config.fleet;
  v1::HostFacts facts;
  if (!(std::ifstream(fleet.boot_id_file) >> *facts.mutable_boot_id())) {
    return fail(Error::Kind::kInvalid, "{} holds no boot id; check fleet.boot_id_file",
                fleet.boot_id_file.native());
  }
  facts.set_rack(fleet.rack);
  facts.set_address(
      join_host_port(fleet.address.empty() ? name : fleet.address, config.link.urgent_port));
  facts.set_bulk_port(config.link.bulk_port);
  facts.set_link_gbit(config.link.rate.as_gbit());
  return facts;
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

Result<std::unique_ptr<FleetMember>> FleetMember::start(const Config& config, Control& control) {
  if (config.fleet.planners.empty()) return nullptr;
  if (!config.tls) {
    return fail(Error::Kind::kInvalid, "a fleet needs TLS: drop --insecure-no-tls or [fleet]");
  }
  Credentials credentials = PF_TRY(Credentials::load(*config.tls));
  Channels planners = PF_TRY(dial_planners(config.fleet, credentials));
  v1::HostFacts fixed = PF_TRY(fixed_facts(config, credentials.name));
  auto facts = [fixed, memory = config.fleet.memory](std::span<const v1::Vm> vms) {
    return with_pools(fixed, memory.empty() ? memory_for_vms(vms) : memory);
  };

  std::unique_ptr<FleetMember> member(new FleetMember(config, control));
  member->uplink_ = std::make_unique<Uplink>(control, std::move(planners), facts,
                                             [&bell = member->bell_] { bell.ring(); });
  member->thread_ = std::jthread(std::bind_front(&FleetMember::run, member.get()));
  return member;
}

FleetMember::FleetMember(const Config& config, Control& control)
    : config_(config.fleet), control_(control), roster_(config.state_dir / "vmms") {}

FleetMember::~FleetMember() {
  thread_.request_stop();
  bell_.ring();
}

Result<> FleetMember::replace_certificates(const Credentials& credentials) {
  fresh_channels_.store(PF_TRY(dial_planners(config_, credentials)));
  bell_.ring();
  return {};
}

void FleetMember::run(std::stop_token stop) {
  for (int awaited = 0; !stop.stop_requested();) {
    bell_.wait(now() + kReattachTime);
    int pid = roster_.absentee(control_.vms());
    if (pid == 0) break;
    if (std::exchange(awaited, pid) == pid) continue;
    log::warn("not reporting to the planner until a VMM attaches again or exits", {{"pid", pid}});
  }
  while (!stop.stop_requested()) {
    Channels fresh = fresh_channels_.with([](Channels& slot) { return std::exchange(slot, {}); });
    if (!fresh.empty()) uplink_->replace_channels(std::move(fresh));
    roster_.note(control_.vms());
    bell_.wait(uplink_->step());
  }
}

}  // namespace pageferry
