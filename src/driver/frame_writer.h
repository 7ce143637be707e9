#pragma once

#include <algorithm>
#include <span>
#include <utility>

#include "driver/host.h"
#include "driver/seam/connection.h"

namespace pageferry::driver {

// Writes the payload of one batch to a lane's connection, through the host's WriteGate. Bulk may
// sleep there, for half a heartbeat at most. Urgent data never does.
//
// It flushes only when it is given more payload, so what it was given last is not complete at the
// peer before flush().
class FrameWriter {
 public:
  FrameWriter(const Host& host, Runtime& runtime, Connection& connection, Channel channel)
      : gate_(host.write_gate),
        runtime_(runtime),
        connection_(connection),
        patience_(channel == Channel::kBulk ? host.options.settings.heartbeat() / 2 : 0s) {}
  FrameWriter(const FrameWriter&) = delete;
  ~FrameWriter() { end_slice(); }

  Result<> send_payload(std::span<const std::byte> bytes);
  Result<> flush();

 private:
  void begin_slice();
  void end_slice();

  WriteGate& gate_;
  Runtime& runtime_;
  Connection& connection_;
  // For all waits together. In the middle of a frame, a lane can send no heartbeat.
  Duration patience_;
  bool is_inside_ = false;  // The gate.
  uint64_t written_ = 0;    // Of the present slice.
};

inline Result<> FrameWriter::send_payload(std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    if (written_ == WriteGate::kSliceBytes) {
      if (is_inside_) PF_TRY(connection_.flush_packets());
      end_slice();
    }
    if (written_ == 0) begin_slice();
    uint64_t count = std::min(bytes.size(), WriteGate::kSliceBytes - written_);
    written_ += count;
    PF_TRY(connection_.send_payload(bytes.first(count)));
    bytes = bytes.subspan(count);
  }
  return {};
}

inline Result<> FrameWriter::flush() {
  PF_TRY(connection_.flush());
  end_slice();
  return {};
}

inline void FrameWriter::begin_slice() {
  for (Instant now = runtime_.now(); patience_ > 0s;) {
    Instant due = gate_.enter(now);
    is_inside_ = due == now;
    if (is_inside_) return;
    runtime_.sleep(std::min(due - now, patience_));
    Instant slept_at = std::exchange(now, runtime_.now());
    // A thread that is held up here has not waited for the gate meanwhile.
    patience_ -= std::min(due, now) - slept_at;
  }
}

inline void FrameWriter::end_slice() {
  uint64_t bytes = std::exchange(written_, 0);
  if (std::exchange(is_inside_, false)) return gate_.leave(bytes, runtime_.now());
  if (bytes > 0) gate_.note_written(bytes, runtime_.now());
}

}  // namespace pageferry::driver
