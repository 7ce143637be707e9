#pragma once

#include <span>
#include <thread>

#include "fleet/planner/leader.h"
#include "fleet/planner/nova/api.h"

namespace pageferry::fleet::nova {

// Takes the cell's errands to Nova and brings the answers back, on threads of its own, so that a
// Nova that is slow or away holds up nothing else.
class Courier {
 public:
  // Both must outlive it.
  Courier(Api& api, Leader& leader);

 private:
  struct Trip {
    uint64_t term;
    const std::string& host;  // Our name for it.
    const NovaErrand& errand;
  };

  void run(const std::stop_token& stop);
  NovaAnswers carry(const NovaErrands& errands, const std::stop_token& stop);
  Result<NovaHost> carry(const Trip& trip, NovaEndings& endings);
  Result<NovaHost> tend_service(const Trip& trip);
  void lock_fragile(const Trip& trip, std::span<NovaInstance> instances);
  Result<> unlock_ours(const Trip& trip, std::span<NovaInstance> instances);
  Result<bool> ask_for_move(const Trip& trip, const std::string& instance);
  // Makes the call, unless the cell no longer wants it. Returns whether it has.
  Result<bool> change(const Trip& trip, NovaChange change, const std::function<Result<>()>& call);

  Api& api_;
  Leader& leader_;
  CheckedMutex asking_;  // So that each request sees the moves that earlier ones have begun.
  std::jthread thread_;
};

}  // namespace pageferry::fleet::nova
