#pragma once

#include <mutex>

#include "agent/listing.h"
#include "agent/migration/farewells.h"

namespace pageferry {

// Carries out an operator's orders on a migration that has begun. Any thread may use it.
class Orders {
 public:
  enum class Command { kCancel, kSwitchOver, kAbandon, kTakeOver, kTakeBack, kRetry };

  Orders(Host& host, Roster& roster, Stores& stores, Listing& listing, Farewells& farewells)
      : host_(host), roster_(roster), stores_(stores), listing_(listing), farewells_(farewells) {}

  // For the first four commands. The others have checks of their own, below.
  Result<v1::Migration> order(std::string_view id_or_vm, Command command);

  // As those of Control.
  Result<v1::Migration> take_back(std::string_view id_or_vm);
  Result<v1::Migration> retry(const v1::RetryRequest& request);
  Result<v1::MaxRate> set_max_rate(const v1::MaxRate& request);

 private:
  Result<v1::Migration> retry_elsewhere(const v1::RetryRequest& request);
  Result<std::shared_ptr<Outgoing>> find_outgoing(const v1::Migration& known);
  Result<> check_is_not_stale(const v1::Migration& known);
  Result<> check_may_take_over(Migration& attempt);
  Result<v1::Migration> await_last_word(v1::Migration known);
  Result<v1::Migration> cancel_late(const v1::Migration& ended);
  Result<v1::Migration> resume_again(v1::Migration ended);

  Host& host_;
  Roster& roster_;
  Stores& stores_;
  Listing& listing_;
  Farewells& farewells_;
  std::mutex rerouting_;  // Or one operator's word could count for another's route.
};

}  // namespace pageferry
