#pragma once

#include <optional>
#include <string>
#include <thread>

#include "base/synchronized.h"
#include "fleet/planner/etcd.h"
#include "os/wait.h"

namespace pageferry::fleet {

// Asks each member of etcd every second which cluster it is of. One that is restored or forced to
// go on alone is a new cluster, and if the others come back with their data, each side can elect a
// planner. Any thread may use this, and none waits.
class SplitWatch {
 public:
  struct Finding {
    Result<> one_cluster;  // It fails if members with a quorum have answered for several.
    // Two of them have named a planner for longer than a lease outlasts its holder.
    bool has_two_planners = false;
    std::vector<Membership> split;  // Those members, if `one_cluster` fails.
  };

  SplitWatch(Etcd store, const std::string& cell);

  void replace_store(Etcd store) { store_.store(std::move(store)); }
  // Nothing until every member has been asked once.
  std::optional<Finding> latest() const { return latest_.load(); }

 private:
  void watch(const std::stop_token& stop);

  const etcd::TxnRequest question_;
  Synchronized<Etcd> store_;
  Synchronized<std::optional<Finding>> latest_;
  const EventFd bell_;
  std::jthread thread_;
};

}  // namespace pageferry::fleet
