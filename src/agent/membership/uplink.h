#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "agent/api/control.h"
#include "agent/membership/planner_call.h"
#include "agent/membership/rival_watch.h"
#include "agent/membership/store.h"
#include "base/units.h"

namespace pageferry {

// A host's side of the fleet protocol. It finds the cell's active planner, reports to it, and
// carries out its orders. It attends one planner at a time, and nothing waits for it.
class Uplink {
 public:
  using Facts = std::function<v1::HostFacts(std::span<const v1::Vm>)>;
  // Given the VMs that `control` knows, it returns any others of the host.
  using OtherVms = std::function<std::vector<v1::Vm>(std::span<const v1::Vm>, bool is_closed)>;

  // `wake` may be called on any thread, and asks for a step().
  Uplink(Control& control, Store& store, std::vector<std::shared_ptr<grpc::Channel>> planners,
         Facts facts, std::function<void()> wake, OtherVms other_vms = {});

  // Does what is due without waiting, and returns when it wants to be called again.
  Instant step();
  // Calls again over these channels, to the same planners. The present one may have been revoked.
  void replace_channels(std::vector<std::shared_ptr<grpc::Channel>> planners) {
    call_.reset();
    next_complaint_ = {};
    planners_ = std::move(planners);
  }

 private:
  // What lasts for one call.
  struct Session {
    uint64_t reports = 0;
    std::map<uint64_t, Instant> written;  // When each report was, of those not yet overtaken.
    uint64_t obeyed = 0;
    uint64_t voided = 0;
    v1::Office office;
    Instant heard;
    int unanswered = 0;  // Reports since then.
    Instant report_due;
    std::string last_news;
    bool has_no_copy = false;  // Its first report had none, and the planner has sent none.
  };

  Result<> listen();
  void tell_of_vms_that_have_gone(const v1::Orders& void_orders);
  void obey(const v1::Orders& orders, Instant answered);
  void set_closed(bool closed);
  void report();
  void add_attempts(std::vector<v1::Migration>& migrations);
  void hold_back_pauses(std::span<v1::Migration> migrations);
  void end_orphans(std::span<v1::Migration> migrations, std::span<const v1::Vm> vms);
  void follow_new_ids(std::span<const v1::Migration> all);
  void add_migrations(std::vector<v1::Migration> all, v1::Report& report);
  void hang_up(std::string_view why);

  Control& control_;
  Store& store_;
  std::vector<std::shared_ptr<grpc::Channel>> planners_;
  const Facts facts_;
  const std::function<void()> wake_;
  const OtherVms other_vms_;

  size_t attempts_ = 0;
  Instant redial_at_;
  Instant next_complaint_;
  std::optional<PlannerCall> call_;
  Session session_;
  std::optional<RivalWatch> rivals_;  // Of that call's planner.

  // The migrations whose endings are yet to be reported: each one's VM, by its id.
  std::map<std::string, std::string> under_way_;
  std::map<std::string, v1::Outcome> ended_;  // Those that had ended by the last look, by id.
  std::set<std::string> held_back_;
  std::set<std::string> orphans_;  // The ids of those that only the disk tells of, and no VMM will.
  std::vector<v1::Migration> not_started_;
  Instant open_until_;
  std::optional<bool> closed_;  // Unset until a planner or the store has said.
};

}  // namespace pageferry
