#pragma once

#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "pageferry/v1/agent.pb.h"

namespace pageferry {

// What an operator can ask of an agent; agent.proto has the contracts. Any thread may call these,
// and none waits for a peer or a VMM but dry_run(), and briefly a destination's cancel().
class Control {
 public:
  virtual ~Control() = default;

  virtual Result<v1::Migration> migrate(const v1::MigrateRequest& request) = 0;
  // It gives up soon after `is_wanted` has turned false.
  virtual Result<v1::Prediction> dry_run(const v1::DryRunRequest& request,
                                         const std::function<bool()>& is_wanted) = 0;
  virtual Result<v1::Migration> status(std::string_view id_or_vm) = 0;
  virtual Result<v1::Migration> cancel(std::string_view id_or_vm) = 0;
  virtual Result<v1::Migration> switch_over(std::string_view id_or_vm) = 0;
  virtual Result<v1::MaxRate> set_max_rate(const v1::MaxRate& request) = 0;
  virtual Result<v1::Migration> abandon(std::string_view id_or_vm) = 0;
  virtual Result<v1::Migration> take_over(std::string_view id_or_vm) = 0;
  virtual Result<v1::Migration> take_back(std::string_view id_or_vm) = 0;
  virtual Result<v1::Migration> retry(const v1::RetryRequest& request) = 0;
  // By default, no VM has left.
  virtual Result<> forget_departure(const std::string& /*vm*/) { return {}; }
  // By default, with no recording.
  virtual Result<v1::MigrationReport> report(std::string_view id_or_vm) {
    v1::MigrationReport report;
    *report.mutable_migration() = PF_TRY(status(id_or_vm));
    return report;
  }
  // By default, there are none.
  virtual Result<v1::Traces> traces(std::string_view id_or_vm) {
    PF_TRY(status(id_or_vm));
    return v1::Traces();
  }
  virtual std::vector<v1::Migration> migrations() = 0;
  // The moves of libvirt's domains that this host has neither carried nor ordered, oldest first.
  virtual std::vector<v1::Migration> attempts() { return {}; }
  // For the metrics, of a move that the agent has not carried.
  virtual void count_ending(const v1::Migration& /*ended*/) {}
  virtual std::vector<v1::Vm> vms() = 0;
  // Fails unless the host is known to have no VMM but those of `vms`. By default it has none.
  virtual Result<> check_all_among(std::span<const v1::Vm> /*vms*/) { return {}; }
  // The same, but a stranger who poses as a VMM is taken for one.
  virtual Result<> check_before_a_reboot(std::span<const v1::Vm> vms) {
    return check_all_among(vms);
  }
  // A closed host refuses migrations that have not yet reached it. Until the first call, a host of
  // a fleet makes them wait, and any other is open.
  virtual void set_closed(bool closed) = 0;
  // From then on a host that is open makes them wait too, until it is given a later time.
  virtual void stay_open_until(Instant /*time*/) {}
  // Has `wake`, which must not wait, called when a migration begins or ends or a VMM comes or goes.
  // It replaces the one before, which is not called again. By default none is.
  virtual void on_change(std::function<void()> /*wake*/) {}
};

}  // namespace pageferry
