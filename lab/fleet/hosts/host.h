#pragma once

#include <atomic>
#include <nlohmann/json_fwd.hpp>

#include "agent/membership/uplink.h"
#include "daemon/fleet_tls.h"
#include "fleet/hosts/world.h"

namespace pageferry::hosts {

// An agent that moves no memory, behind the real uplink, and its reboot agent. It checks neither
// its room nor its link, so that a planner's mistakes show in the record.
class Host final : public Control {
 public:
  // `plan` is a host of population.py.
  Host(World& world, const nlohmann::json& plan, Credentials credentials);

  void step(Instant now);

  size_t moves() const { return migrations_.size(); }
  void hand_over(const std::string& vm);
  void complete(const std::string& vm);

  Result<v1::Migration> migrate(const v1::MigrateRequest& request) override;
  std::vector<v1::Migration> migrations() override;
  std::vector<v1::Vm> vms() override;
  void set_closed(bool closed) override;
  // The benchmark sets no deadline, and has no operator on a host.
  Result<v1::Migration> status(std::string_view) override { return fail("not simulated"); }
  Result<v1::Migration> cancel(std::string_view) override { return fail("not simulated"); }
  Result<v1::Migration> switch_over(std::string_view) override { return fail("not simulated"); }
  Result<v1::MaxRate> set_max_rate(const v1::MaxRate&) override { return fail("not simulated"); }
  Result<v1::Migration> abandon(std::string_view) override { return fail("not simulated"); }
  Result<v1::Migration> take_back(std::string_view) override { return fail("not simulated"); }
  Result<v1::Migration> retry(const v1::RetryRequest&) override { return fail("not simulated"); }
  Result<v1::Migration> take_over(std::string_view) override { return fail("not simulated"); }
  Result<v1::Prediction> dry_run(const v1::DryRunRequest&, const std::function<bool()>&) override {
    return fail("not simulated");
  }

 private:
  enum class Stage { kUnpatched, kRebooting, kReturning, kPatched };

  void boot();
  void step_reboot_agent(Instant now);
  const v1::Migration& begin(const std::string& id, v1::Vm vm, v1::Role role,
                             const std::string& peer);

  World& world_;
  const Credentials credentials_;
  const std::string& name_ = credentials_.name;
  v1::HostFacts facts_;
  std::map<std::string, v1::Vm> vms_;
  std::map<std::string, v1::Migration> migrations_;  // By VM.
  std::vector<v1::Migration> ended_;
  uint32_t vmms_ = 0;
  bool closed_ = false;

  std::atomic<bool> has_news_ = false;
  Instant uplink_due_;
  MemoryStore store_;
  std::optional<Uplink> uplink_;

  Stage stage_ = Stage::kUnpatched;
  Instant reboot_agent_due_ = kNever;
  std::future<bool> answer_;
};

}  // namespace pageferry::hosts
