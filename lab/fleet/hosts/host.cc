#include "fleet/hosts/host.h"

#include <nlohmann/json.hpp>

#include "net/certs.h"

namespace pageferry::hosts {
namespace {

constexpr Duration kRebootTime = 15min;
constexpr Duration kAskAgain = 250ms;
constexpr size_t kKeptEnded = 16;

void read_size(const nlohmann::json& plan, auto& region) {
  region.set_bytes(plan.at("gib").get<uint64_t>() * kGiB);
  region.set_page_bytes(plan.at("page"));
}

}  // namespace

Host::Host(World& world, const nlohmann::json& plan, Credentials credentials)
    : world_(world), credentials_(std::move(credentials)) {
  facts_.set_rack(plan.at("rack").get<std::string>());
  facts_.set_address(name_);
  facts_.set_obeys_cancel(true);  // So the planner orders as many moves as of a real agent.
  facts_.set_link_gbit(Links::kRate.as_gbit());
  for (const nlohmann::json& pool : plan.at("pools")) read_size(pool, *facts_.add_pools());
  for (const nlohmann::json& spec : plan.at("vms")) {
    v1::Vm& vm = vms_[spec.at("name")];
    vm.set_name(spec.at("name").get<std::string>());
    vm.set_state(v1::Vm::STATE_RUNNING);
    vm.set_presence_id(++vmms_);
    read_size(spec, *vm.add_regions());
  }
  world_.hosts[name_] = this;
  boot();
}

void Host::boot() {
  closed_ = true;
  store_.set_granted(false, 0);
  facts_.set_boot_id(facts_.boot_id() + "1");
  std::vector<std::shared_ptr<grpc::Channel>> planners;
  for (const std::string& address : world_.planners) {
    planners.push_back(
        dial(credentials_, address, kPlannerPort, planner_name(world_.cell)).value());
  }
  uplink_.emplace(
      *this, store_, std::move(planners), [this](auto) { return facts_; },
      [this] { has_news_ = true; });
}

void Host::step(Instant now) {
  step_reboot_agent(now);
  if (uplink_ && (has_news_.exchange(false) || now >= uplink_due_)) uplink_due_ = uplink_->step();
}

// Asking all the time would cost more than all else, so it asks when a wrong answer is likeliest:
// when the host is closed, and when its last VM is in postcopy. Then it insists once it is empty.
void Host::step_reboot_agent(Instant now) {
  if (answer_.valid()) {
    if (answer_.wait_for(0s) != std::future_status::ready) return;
    if (!answer_.get()) {
      bool insists = stage_ == Stage::kReturning || vms_.empty();
      if (insists) reboot_agent_due_ = std::min(reboot_agent_due_, now + kAskAgain);
    } else if (stage_ == Stage::kUnpatched) {
      world_.note(name_, "reboot");
      uplink_.reset();
      stage_ = Stage::kRebooting;
      reboot_agent_due_ = now + from_seconds(to_seconds(kRebootTime) / world_.speedup);
    } else {
      stage_ = Stage::kPatched;
    }
  }
  if (now < reboot_agent_due_ || stage_ == Stage::kPatched) return;
  if (stage_ == Stage::kRebooting) {
    boot();
    world_.note(name_, "up");
    stage_ = Stage::kReturning;
  }
  reboot_agent_due_ = kNever;
  answer_ = world_.reboot_agents.ask(
      name_, stage_ == Stage::kUnpatched ? "/v1/pre-reboot" : "/v1/steady-state");
}

void Host::set_closed(bool closed) {
  closed_ = closed;
  if (!closed) return;
  world_.note(name_, "closed");
  reboot_agent_due_ = {};
}

Result<v1::Migration> Host::migrate(const v1::MigrateRequest& request) {
  Host& to = *world_.hosts.at(request.destination_name());
  auto vm = vms_.find(request.vm());
  if (vm == vms_.end() || migrations_.contains(request.vm()) || to.closed_ || !to.uplink_) {
    world_.note(name_, "refused", request.vm());
    return fail("it is not running here, or its destination is closed");
  }
  world_.links.start(*this, to, request.vm(), vm->second.regions(0).bytes());
  const std::string id = fmt::format("{:016x}", ++world_.migrations);
  to.begin(id, vm->second, v1::ROLE_DESTINATION, name_);
  return begin(id, vm->second, v1::ROLE_SOURCE, to.name_);
}

const v1::Migration& Host::begin(const std::string& id, v1::Vm vm, v1::Role role,
                                 const std::string& peer) {
  bool is_source = role == v1::ROLE_SOURCE;
  world_.note(name_, is_source ? "sending" : "receiving", vm.name());
  v1::Migration& migration = migrations_[vm.name()];
  if (!is_source) vm.set_presence_id(++vmms_);
  migration.set_id(id);
  migration.set_presence_id(vm.presence_id());
  migration.set_vm(vm.name());
  migration.set_role(role);
  migration.set_peer(peer);
  migration.set_phase(v1::PHASE_PRECOPY);
  migration.set_memory_bytes(vm.regions(0).bytes());
  vm.set_state(is_source ? v1::Vm::STATE_LEAVING : v1::Vm::STATE_ARRIVING);
  vms_[migration.vm()] = std::move(vm);
  has_news_ = true;
  return migration;
}

void Host::hand_over(const std::string& vm) {
  v1::Migration& migration = migrations_.at(vm);
  bool is_source = migration.role() == v1::ROLE_SOURCE;
  world_.note(name_, is_source ? "paused" : "resumed", vm);
  migration.set_phase(v1::PHASE_POSTCOPY);
  if (is_source && vms_.size() == 1 && stage_ == Stage::kUnpatched) reboot_agent_due_ = {};
  has_news_ = true;
}

void Host::complete(const std::string& vm) {
  v1::Migration migration = std::move(migrations_.extract(vm).mapped());
  bool is_source = migration.role() == v1::ROLE_SOURCE;
  world_.note(name_, is_source ? "sent" : "received", vm);
  vms_.at(vm).set_state(v1::Vm::STATE_RUNNING);
  if (is_source) vms_.erase(vm);
  if (vms_.empty() && stage_ == Stage::kUnpatched) reboot_agent_due_ = {};

  migration.set_phase(v1::PHASE_ENDED);
  migration.set_outcome(v1::OUTCOME_COMPLETED);
  if (ended_.size() == kKeptEnded) ended_.erase(ended_.begin());
  ended_.push_back(std::move(migration));
  has_news_ = true;
}

std::vector<v1::Migration> Host::migrations() {
  std::vector<v1::Migration> all = ended_;
  for (const auto& [vm, migration] : migrations_) all.push_back(migration);
  return all;
}

std::vector<v1::Vm> Host::vms() {
  std::vector<v1::Vm> all;
  for (const auto& [name, vm] : vms_) all.push_back(vm);
  return all;
}

}  // namespace pageferry::hosts
