#pragma once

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
  void run(const std::stop_token& stop);
  NovaAnswers carry(const NovaErrands& errands, const std::stop_token& stop);
  Result<NovaHost> carry(const NovaErrand& errand, NovaEndings& endings);
  Result<NovaHost> tend_service(const NovaErrand& errand);
  Result<> ask_for_move(const std::string& instance);
  Result<> check_in_office();

  Api& api_;
  Leader& leader_;
  CheckedMutex asking_;  // So that each request sees the moves that earlier ones have begun.
  std::jthread thread_;
};

}  // namespace pageferry::fleet::nova
