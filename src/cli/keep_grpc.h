#pragma once

#include <grpc/grpc.h>

namespace pageferry::cli {

// Keeps gRPC running until the process ends. Otherwise it ends its threads with its last channel,
// which on a busy host takes seconds, complains on stderr, and can race with the exit.
inline void keep_grpc_until_exit() { grpc_init(); }

}  // namespace pageferry::cli
