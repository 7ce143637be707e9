#pragma once

#include <memory>
#include <span>

#include "net/stream.h"
#include "os/thread.h"
#include "os/wait.h"
#include "wire/codec.h"

struct XXH3_state_s;

namespace pageferry {

// Frames and payloads over one stream. Only wait() and close() block. Without TLS, each payload is
// followed by a checksum.
class Connection {
 public:
  Connection(Stream stream, bool tls);

  Stream& stream() { return stream_; }
  // The name in the peer's certificate, or without TLS its address.
  std::string peer() const;

  // The next frame, which is valid until the next call, or null if it has not all arrived. Its
  // payload has to be read and checked first. While frames come with no break, the calling thread
  // is an ordinary one: a peer that floods us must not keep a core at realtime priority.
  Result<const wire::Frame*> receive();
  // That much of the time spent on frames was no flood.
  void excuse(Duration time);
  Result<size_t> read_payload(std::span<std::byte> into);
  // True once the whole payload is known to be sound.
  Result<bool> check_payload();

  // Nothing is complete at the peer before the next flush.
  Result<> send(const wire::Frame& frame);
  Result<> send_payload(std::span<const std::byte> bytes);
  Result<> end_payload();
  // True when the socket has taken everything.
  Result<bool> flush() { return stream_.flush(); }

  // Sleeps until there is input or room for more output, `bell` rings or it is `until`. It fails if
  // nothing at all has been read for `patience`. Read all input and flush before calling it.
  Result<> wait(const EventFd& bell, Instant until, Duration patience);

  // Gives what was sent some time to arrive.
  void close(Duration patience);

 private:
  struct FreeChecksum {
    void operator()(XXH3_state_s* state) const;
  };
  using Checksum = std::unique_ptr<XXH3_state_s, FreeChecksum>;

  void note_frame();
  void note_break();

  Stream stream_;
  wire::Decoder decoder_;
  wire::FrameBuffer encoded_;

  Checksum received_;  // These two are null with TLS.
  Checksum sent_;
  uint64_t trailer_ = 0;
  size_t trailer_bytes_ = 0;

  Instant busy_since_ = kNever;
  std::unique_ptr<Demotion> demotion_;

  uint64_t bytes_heard_ = 0;
  Instant heard_ = now();
};

}  // namespace pageferry
