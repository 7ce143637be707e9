#pragma once

#include <grpcpp/grpcpp.h>

#include <future>
#include <memory>
#include <optional>
#include <span>

#include "base/units.h"

namespace pageferry {

// Two clusters of etcd can each elect a planner, and neither need be able to reach the other's.
// Hosts know them all. So each keeps asking the others, and leaves for one that was elected before
// its own. The later one is then without witnesses, and can confirm and grant nothing.
class RivalWatch {
 public:
  ~RivalWatch();

  // Returns which of `planners` to attend instead, if any. `since_unix_ms` is the Office of the one
  // that is `attended`. It never waits, and is to be called about once a second.
  std::optional<size_t> look(std::span<const std::shared_ptr<grpc::Channel>> planners,
                             size_t attended, int64_t since_unix_ms);

 private:
  size_t asked_ = 0;
  Duration rest_{};
  Instant next_question_;
  std::unique_ptr<grpc::ClientContext> call_;
  std::future<int64_t> answer_;
};

}  // namespace pageferry
