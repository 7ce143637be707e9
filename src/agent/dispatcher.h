#pragma once

#include <functional>

#include "agent/listing.h"

namespace pageferry {

// Begins the migrations that take VMs away from this host, on an operator's or a manager's order.
// Any thread may use it.
class Dispatcher {
 public:
  Dispatcher(Host& host, Roster& roster, Door& door, Listing& listing)
      : host_(host), roster_(roster), door_(door), listing_(listing) {}

  // As those of Control.
  Result<v1::Migration> migrate(const v1::MigrateRequest& request);
  Result<v1::Prediction> dry_run(const v1::DryRunRequest& request,
                                 const std::function<bool()>& is_wanted);

  // Passes a manager's orders on to their migration, which it begins if they are new.
  void steer(const Vm& vm, const vmm::Steer& orders);

 private:
  Result<> begin_for_manager(const Vm& vm, const vmm::Steer& orders);
  bool takes_turn_to_verify(const Vm& vm, const vmm::Steer& orders);
  Result<std::shared_ptr<Migration>> begin_outgoing(const Vm& vm, const Record& record);
  Result<> check_is_not_left_paused(const Vm& vm);
  MigrationId previous_if_cancelled(const Vm& vm);

  Host& host_;
  Roster& roster_;
  Door& door_;
  Listing& listing_;
  Synchronized<unsigned> moves_until_verifying_;
};

}  // namespace pageferry
