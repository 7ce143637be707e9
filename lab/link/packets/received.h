#pragma once

#include <cstdint>
#include <map>

namespace pageferry::link {

// Which bytes of one direction of a TCP connection have reached its receiver.
class Received {
 public:
  // The stream begins at the sequence number `first`.
  void begin(uint32_t first) { next_ = first; }

  // Returns how many of these bytes had not arrived before.
  uint64_t add(uint32_t sequence, uint64_t bytes);

  // The first byte that is missing, which the receiver would acknowledge.
  uint32_t next() const { return static_cast<uint32_t>(next_); }

 private:
  int64_t next_ = 0;                   // Unlike a sequence number, it does not wrap.
  std::map<int64_t, int64_t> beyond_;  // The start and end of each run past a gap.
};

}  // namespace pageferry::link
