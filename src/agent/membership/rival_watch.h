#pragma once

#include <grpcpp/grpcpp.h>

#include <memory>
#include <optional>
#include <span>

#include "base/units.h"
#include "pageferry/v1/fleet.pb.h"

namespace pageferry {

// Two clusters of etcd can each elect a planner, and neither need be able to reach the other's.
// Hosts know them all. So each keeps asking the others, and all gather at the one that has its
// witnesses, or else was elected first. The other can then confirm and grant nothing.
class RivalWatch {
 public:
  RivalWatch();
  ~RivalWatch();

  // Returns which of `planners` to attend instead, if any. `office` is that of the one
  // that is `attended`. It never waits, and is to be called about once a second.
  std::optional<size_t> look(std::span<const std::shared_ptr<grpc::Channel>> planners,
                             size_t attended, const v1::Office& office);

 private:
  class Question;

  size_t asked_ = 0;
  Duration rest_{};
  Instant next_question_;
  std::unique_ptr<Question> question_;
};

}  // namespace pageferry
