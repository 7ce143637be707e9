#pragma once

#include "core/handover/source.h"
#include "core/link/reconnector.h"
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
    Reconnector reconnector;
    bool missing = false;
    std::deque<Content> copy;  // The data of a batch of precopy, in order.
  };

  Coroutine<> perform(Task task) override;
  Coroutine<> scan();
  Coroutine<> clean_up();

  Coroutine<> run_lane(Lane& lane);
  Coroutine<> call(Lane& lane);
  Coroutine<> connect_and_serve(Lane& lane);
  Coroutine<> serve(Lane& lane, Socket& socket);
  Coroutine<bool> receive(Lane& lane, Socket& socket);
  Coroutine<> diff(Lane& lane, Batch batch);
  void send(Lane& lane, Socket& socket, const wire::Frame& frame);
  void note_requested(PageIndex page);
  void set_missing(Lane& lane, bool missing);

  std::deque<Lane> lanes_;
  std::vector<BlockMask> requested_;  // By chunk.
  Reconnector::Shared reconnector_;
};

}  // namespace pageferry::sim
