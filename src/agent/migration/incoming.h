#pragma once

#include <array>
#include <thread>

#include "agent/migration/migration.h"
#include "agent/migration/receive_lane.h"
#include "core/handover/destination.h"

namespace pageferry {

// A VM that is arriving at this host.
class Incoming : public Driver<Destination> {
 public:
  // `vm` is null for a new migration, which has yet to find or launch its VMM.
  Incoming(Host& host, std::unique_ptr<LedgerFile> file, std::string vm_name, Vm vm);
  ~Incoming() override;

  void run() override;
  Result<> cancel() override;
  Result<> switch_over() override;
  Result<> take_over() override { return core_.lock()->take_over(now()); }

  // Takes a connection that the agent has found to belong to this migration.
  void adopt(Greeted greeted);

 private:
  void perform(Task task) override;
  void prepare();
  std::optional<Result<>> find_vmm();
  std::optional<Result<>> allocate();
  void load();
  void resume();
  void place();
  void clean_up();
  void discard();
  void start_lending(const VmmSession::Done& done);
  void start_serving_faults();
  void serve_faults();
  void serve_fault(PageIndex page, ThreadId thread);

  ReceiveLane::Context lane_context_;
  std::mutex lanes_mutex_;
  std::array<std::unique_ptr<ReceiveLane>, LaneId::kCount> lanes_;
  EventFd fault_bell_;
  Breaks breaks_;  // Of the task thread.
  ThreadGroup threads_;
};

}  // namespace pageferry
