#pragma once

#include <span>

#include "base/result.h"
#include "driver/seam/runtime.h"
#include "wire/frames.h"

namespace pageferry::driver {

// A lane that has fallen behind in postcopy must keep its priority, or it waits for a core behind
// the very vCPUs that wait for it. So it is excused this much for each block that it sends or
// settles. That happens to a block about once, so a flood gains little by it.
inline constexpr Duration kExcusedPerBlock = 20us;

// Frames and their payloads over one stream to the peer. One thread uses it at a time, and only
// wait() and close() block. An error is final. Destroying it drops what has not been delivered.
class Connection {
 public:
  virtual ~Connection() = default;

  // The side that has dialled calls this after each wait until it returns true.
  virtual Result<bool> handshake() = 0;

  // The next frame, which is valid until the next call, or null if it has not all arrived. Its
  // payload has to be read and checked first. While frames come with no break, the calling thread
  // is an ordinary one: a peer that floods us must not keep a core at realtime priority.
  virtual Result<const wire::Frame*> receive() = 0;
  // That much of the time spent on frames was useful work, and does not count as a flood.
  virtual void excuse(Duration time) = 0;
  // Fills `into` with as much as has arrived.
  virtual Result<size_t> read_payload(std::span<std::byte> into) = 0;
  // True once the whole payload is known to be sound.
  virtual Result<bool> check_payload() = 0;
  // How much has been read, and when the last of it reached this host.
  virtual uint64_t bytes_received() const = 0;
  virtual Instant arrived_by() const = 0;

  // Nothing is complete at the peer before the next flush.
  virtual Result<> send(const wire::Frame& frame) = 0;
  virtual Result<> send_payload(std::span<const std::byte> bytes) = 0;
  virtual Result<> end_payload() = 0;
  // True when the socket has taken everything.
  virtual Result<bool> flush() = 0;
  // The same in the middle of a frame. It may keep back a few KiB, which would not fill a packet.
  virtual Result<> flush_packets() {
    PF_TRY(flush());
    return {};
  }

  // Sleeps until there is input or room for more output, `event` is notified or it is `until`. It
  // fails if nothing at all has been read for `patience`, or for two round trips if that is longer.
  // Read all input and flush before calling it.
  virtual Result<> wait(Event& event, Instant until, Duration patience) = 0;

  // Gives what was sent some time to arrive.
  virtual void close(Duration patience) = 0;
};

}  // namespace pageferry::driver
