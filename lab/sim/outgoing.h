#pragma once

#include "core/handover/source.h"
#include "core/link/redial.h"
#include "sim/migration.h"

namespace pageferry::sim {

// The source's threads: agent/migration/outgoing.cc and agent/migration/send_lane.cc.
class Outgoing : public Driver<Source> {
 public:
  Outgoing(Host& host, LinkScheduler& link, const LedgerFile& file, Vmm& vmm);
  ~Outgoing() override;

  Result<> switch_over() { return core()->switch_over(now()); }

 private:
  struct Lane {
    LaneId id;
    Redial redial;
    bool missing = false;
    std::deque<Content> copy;  // The data of a batch of precopy, in order.
  };

  Task<> perform(Chore chore) override;
  Task<> scan();
  Task<> wind_up();

  Task<> run_lane(Lane& lane);
  Task<> call(Lane& lane);
  Task<> connect_and_serve(Lane& lane);
  Task<> serve(Lane& lane, Socket& socket);
  Task<bool> receive(Lane& lane, Socket& socket);
  Task<> examine(Lane& lane, Batch batch);
  void send(Lane& lane, Socket& socket, const wire::Frame& frame);
  void note_requested(PageIndex page);
  void set_missing(Lane& lane, bool missing);

  std::deque<Lane> lanes_;
  std::vector<BlockMask> requested_;  // By chunk.
  Redial::Shared redial_;
};

}  // namespace pageferry::sim
