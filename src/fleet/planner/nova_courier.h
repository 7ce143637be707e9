#pragma once

#include <thread>

#include "fleet/planner/leader.h"
#include "nova/api.h"

namespace pageferry::fleet {

// Takes the cell's errands to Nova and brings the answers back, on a thread of its own, so that a
// Nova that is slow or away holds up nothing else.
class NovaCourier {
 public:
  NovaCourier(nova::Api api, Leader& leader);

 private:
  void run(const std::stop_token& stop);
  NovaAnswers carry(const NovaErrands& errands, const std::stop_token& stop);
  Result<NovaHost> carry(const NovaErrand& errand, std::map<std::string, NovaEnding>& endings);
  Result<NovaServices> list_services(const std::string& filter);
  Result<NovaService> tend_service(const NovaErrand& errand);
  Result<std::vector<NovaInstance>> list_instances(const std::string& host);
  Result<> start_move(const std::string& instance);
  Result<std::optional<NovaEnding>> find_ending(const std::string& instance,
                                                const std::string& from);
  std::string why_it_stayed(const std::string& instance);
  Result<> check_in_office();

  nova::Api api_;
  Leader& leader_;
  std::jthread thread_;
};

}  // namespace pageferry::fleet
