#pragma once

#include <deque>

#include "core/migration/destination.h"
#include "core/migration/source.h"
#include "core/testing.h"

namespace pageferry {

// A Source and a Destination joined back to back on virtual time, by one lane of each channel. They
// move a VM without precopy, by default two pages of 2 MiB. Every task but a scan succeeds at
// once.
class TestPair : public testing::Test {
 protected:
  struct Lane {
    LaneId id;
    bool sends = true;     // The source's thread runs.
    bool delivers = true;  // What it sent gets through.
    std::deque<wire::Frame> in_transit;
    std::vector<wire::Chunk> sent;
  };

  explicit TestPair(std::vector<RegionShape> shapes = {{4 * kMiB, 2 * kMiB}})
      : shapes_(std::move(shapes)) {
    restart_source();
    restart_destination();
  }

  void restart_source() {
    source_.reset();
    source_.emplace(source_ledger_.ledger, link_, source_settings_, now_);
    reconnect();
  }
  void restart_destination() {
    destination_.emplace(destination_ledger_.ledger, Settings{}, now_);
    reconnect();
  }

  void reset(Lane& lane) {
    lane.in_transit.clear();
    source_->handle_lane_down(lane.id, {}, now_);
    destination_->handle_lane_down(lane.id, now_);
    EXPECT_TRUE(destination_->handle_hello(source_->hello(lane.id, "vm", now_), now_));
  }

  [[nodiscard]] bool run_until(auto done) {
    for (int round = 0; round < 10'000 && !done(); ++round) {
      now_ += 10us;
      do_tasks();
      for (Lane* lane : {&urgent_, &bulk_}) {
        if (lane->sends) send(*lane);
        if (lane->delivers) deliver(*lane);
      }
      for (Lane* lane : {&urgent_, &bulk_}) answer(*lane);
    }
    return done();
  }
  [[nodiscard]] bool run_to_end() {
    return run_until([&] { return source_->is_finished(); });
  }

  // Takes a frame in as the destination's lane does, and returns the blocks that it wrote.
  BlockMask receive(LaneId lane, const wire::Frame& frame) {
    EXPECT_TRUE(destination_->begin_frame(lane, frame, now_));
    return finish(lane, frame);
  }
  BlockMask finish(LaneId lane, const wire::Frame& frame) {
    Writable writable = destination_->begin_write(lane).value();
    BlockMask written = writable.empty() ? 0 : writable[0];
    destination_->end_write(lane);
    std::vector<PageRange> sealed;
    EXPECT_TRUE(destination_->finish_frame(lane, frame, sealed, now_));
    for (PageRange pages : sealed) {
      for (PageIndex page = pages.first; page < pages.limit; ++page) placed_.push_back(page.value);
      destination_->handle_placed(pages, true, now_);
    }
    return written;
  }

  const std::vector<RegionShape> shapes_;
  TestLedger source_ledger_{{.id = {1}, .fixed_passes = 0}, shapes_};
  TestLedger destination_ledger_{{.role = Role::kDestination, .id = {1}, .attempt = {7}}, shapes_};
  Settings source_settings_;  // A change takes effect at restart_source().
  LinkScheduler link_{Rate::gbit(25), 2 * kChunkBytes};
  std::optional<Source> source_;
  std::optional<Destination> destination_;
  Lane urgent_{kUrgentLane};
  Lane bulk_{kBulkLane};

  Instant now_ = kStart;
  uint64_t state_bytes_ = 100;
  Stage source_hears_ = Stage::kLost;  // The latest of the destination's stages that it is told.
  bool source_resumes_ = true;         // Its VMM does not hang.
  bool destination_resumes_ = true;
  bool runs_at_source_ = true;
  bool runs_at_destination_ = false;
  std::vector<uint64_t> placed_;

 private:
  void reconnect() {
    if (!destination_) return;
    for (Lane* lane : {&urgent_, &bulk_}) reset(*lane);
  }

  void do_tasks() {
    source_->handle_time(now_);
    Task task = source_->next_task();
    if (task == Task::kResume && !source_resumes_) task = Task::kNone;
    if (task == Task::kPrepare) source_->handle_prepared({}, now_);
    if (task == Task::kPause) source_->handle_paused(state_bytes_, now_);
    if (task == Task::kResume) source_->handle_resumed({}, now_);
    if (task >= Task::kRelease) source_->handle_done(task);
    runs_at_source_ = task == Task::kResume || (runs_at_source_ && task != Task::kPause);

    destination_->handle_time(now_);
    task = destination_->next_task();
    if (task == Task::kResume && !destination_resumes_) task = Task::kNone;
    if (task == Task::kPrepare) destination_->handle_prepared({}, now_);
    if (task == Task::kLoad) destination_->handle_loaded({}, now_);
    if (task == Task::kResume) destination_->handle_resumed({}, now_);
    if (task >= Task::kRelease) destination_->handle_done(task);
    runs_at_destination_ |= task == Task::kResume;
    EXPECT_FALSE(runs_at_source_ && runs_at_destination_);
  }

  void send(Lane& lane) {
    SourceStep step = source_->poll_lane(lane.id, now_);
    if (auto* batch = std::get_if<Batch>(&step)) {
      for (Piece& piece : *batch) piece.changes.data = piece.blocks;
      source_->handle_diffed(lane.id, *batch);
    } else if (const auto* frames = std::get_if<ChunkFrames>(&step)) {
      std::ranges::copy(*frames, std::back_inserter(lane.in_transit));
      std::ranges::copy(*frames, std::back_inserter(lane.sent));
    } else if (const auto* frame = std::get_if<wire::Frame>(&step)) {
      lane.in_transit.push_back(*frame);
      // The source keeps them only until the lane's next step.
      if (auto* range = std::get_if<wire::CleanRange>(&lane.in_transit.back())) {
        std::span<const ChunkBlocks>& list = range->clean.exceptions;
        list = exceptions_.emplace_back(list.begin(), list.end());
      }
    }
  }

  void deliver(Lane& lane) {
    for (const wire::Frame& frame : std::exchange(lane.in_transit, {})) receive(lane.id, frame);
  }

  void answer(Lane& lane) {
    DestinationStep step = destination_->poll_lane(lane.id, now_);
    if (auto* frame = std::get_if<wire::Frame>(&step)) {
      if (auto* status = std::get_if<wire::Status>(frame)) {
        status->stage = std::min(status->stage, source_hears_);
      }
      EXPECT_TRUE(source_->handle_frame(lane.id, *frame, now_));
    }
  }

  std::deque<std::vector<ChunkBlocks>> exceptions_;
};

}  // namespace pageferry
