#pragma once

#include "agent/migration/migration.h"
#include "agent/migration/scanner.h"
#include "agent/migration/send_lane.h"
#include "core/handover/source.h"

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
  void perform(Task task) override;
  void prepare();
  std::optional<Result<>> map_memory();
  Result<> track_pages(bool trusted, std::string_view why = {});
  std::optional<Result<>> start_log(Task task);
  bool first_pass_needs_no_log() const;
  void scan();
  std::optional<Result<>> collect_log(const Scan& scan);
  Result<Findings> find_written(const Scan& scan);
  void pause();
  void resume();
  void clean_up();

  SendLane::Context lane_context_;
  // At most one is in use, and none if this agent took over after the pause.
  std::optional<PageScanner> pages_;
  std::optional<LogScanner> log_;
  bool log_is_put_off_ = false;  // Until the second pass.
};

}  // namespace pageferry
