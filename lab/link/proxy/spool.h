#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "os/fd.h"

namespace pageferry::link {

// The bytes of one direction of a connection, between the two sockets. They are spliced through a
// pipe, which moves references to pages and copies nothing. What the pipe has no room for is copied
// to the heap, so a spool is never full.
class Spool {
 public:
  Spool();

  // Takes up to `bytes` that are waiting in the socket, and returns how many it took.
  uint64_t fill(int socket, uint64_t bytes);

  // The same, with one bit flipped in the middle.
  uint64_t fill_corrupted(int socket, uint64_t bytes);

  // Writes the oldest `bytes`, and returns how many the socket had room for. An error means that
  // the socket is dead.
  Result<uint64_t> drain(int socket, uint64_t bytes);

  void clear();

 private:
  struct Run {
    uint64_t bytes = 0;      // Not yet written.
    std::vector<char> copy;  // Ends with those bytes. Empty if they are in the pipe.
  };

  uint64_t fill_by_copy(int socket, uint64_t bytes);

  Fd pipe_out_;
  Fd pipe_in_;
  std::deque<Run> runs_;
};

}  // namespace pageferry::link
