#pragma once

#include <optional>

#include "link/packet.h"

namespace pageferry::link {

// A fault of connections, as README.md defines them.
struct Fault {
  enum class Kind { kReset, kBlackhole, kStall, kCorrupt };

  Kind kind = Kind::kReset;
  std::optional<Channel> channel;  // All of them, if there is none.
  Instant until;                   // Connections that open before this suffer it too.
};

}  // namespace pageferry::link
