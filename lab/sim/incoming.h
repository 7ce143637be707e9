#pragma once

#include "core/handover/destination.h"
#include "core/link/intake.h"
#include "sim/migration.h"

namespace pageferry::sim {

// The destination's threads: agent/migration/incoming.cc and agent/migration/receive_lane.cc.
class Incoming : public Driver<Destination> {
 public:
  // Without a VMM, it launches one.
  Incoming(Host& host, Guest& guest, const LedgerFile& file, Vmm* vmm);
  ~Incoming() override;

  // Replaces the connection of the lane that `hello` names.
  Result<> take_over() { return core()->take_over(now()); }
  void adopt(std::unique_ptr<Socket> socket, const wire::Hello& hello);

 private:
  struct Lane {
    LaneId id;
    std::unique_ptr<Socket> successor;
    wire::Hello hello;

    // The frame whose payload is being read.
    const wire::Frame* frame = nullptr;
    BlockMask unread = 0;
    bool payload_read = false;
    bool damaged = false;
  };
  enum class Input : uint8_t { kMore, kDry, kBad };

  Coroutine<> perform(Task task) override;
  Coroutine<> prepare();
  Coroutine<> clean_up();
  Coroutine<> serve_faults();
  Coroutine<> place(PageRange pages);
  Coroutine<> place_more();

  void start_lending();
  Coroutine<> serve_block_faults();
  Coroutine<> lend();
  Coroutine<> serve_recalls();

  Coroutine<> run_lane(Lane& lane);
  Coroutine<> serve(Lane& lane, Socket& socket);
  Coroutine<Input> receive(Lane& lane, Socket& socket);
  Coroutine<> read_chunk(Lane& lane, Socket& socket, wire::Chunk chunk);
  void write_blocks(Lane& lane, ChunkIndex chunk, const Segment& segment, BlockMask writable);
  Coroutine<Input> finish(Lane& lane);

  Intake& intake_;
  std::array<std::optional<Lane>, LaneId::kCount> lanes_;
  Bell fault_bell_;
  Bell block_fault_bell_;
  Bell recall_bell_;
  bool serving_faults_ = true;
};

}  // namespace pageferry::sim
