#pragma once

#include "agent/migration/migration.h"
#include "agent/migration/scanner.h"
#include "agent/migration/send_lane.h"
#include "core/source.h"

namespace pageferry {

// A VM that is leaving this host.
class Outgoing : public Driver<Source> {
 public:
  Outgoing(Host& host, std::unique_ptr<LedgerFile> file, const Vm& vm);

  void run() override;
  Result<> cancel() override;
  Result<> take_over() override;
  Result<> switch_over() override { return core_.lock()->switch_over(now()); }

 private:
  void perform(Chore chore) override;
  void prepare();
  std::optional<Result<>> map_memory();
  Result<> track_changes();
  void scan();
  void pause();
  void resume();
  void wind_up();

  SendLane::Context lane_context_;
  std::optional<PageScanner> pages_;  // None if this agent took over after the pause.
};

}  // namespace pageferry
