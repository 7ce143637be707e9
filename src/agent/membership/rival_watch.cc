#include "agent/membership/rival_watch.h"

#include <algorithm>

#include "os/wait.h"
#include "pageferry/v1/fleet.grpc.pb.h"

namespace pageferry {
namespace {

// The first questions fall within a new planner's roll call.
constexpr Duration kFirstRest = 500ms;
constexpr Duration kLongestRest = 10s;
constexpr Duration kPatience = 5s;

std::pair<bool, int64_t> rank_of(const v1::Office& office) {
  return {office.lacks_witnesses(), office.since_unix_ms()};
}

}  // namespace

RivalWatch::~RivalWatch() {
  if (call_) call_->TryCancel();
}

std::optional<size_t> RivalWatch::look(std::span<const std::shared_ptr<grpc::Channel>> planners,
                                       size_t attended, const v1::Office& office) {
  if (answer_.valid()) {
    if (answer_.wait_for(0s) != std::future_status::ready) return std::nullopt;
    if (v1::Office rival = answer_.get();
        rival.since_unix_ms() != 0 && rank_of(rival) < rank_of(office))
      return asked_;
  }
  if (planners.size() < 2 || office.since_unix_ms() == 0 || now() < next_question_)
    return std::nullopt;
  rest_ = std::clamp(2 * rest_, kFirstRest, kLongestRest);
  next_question_ = now() + rest_;
  asked_ = (asked_ + 1) % planners.size();
  if (asked_ == attended) asked_ = (asked_ + 1) % planners.size();
  call_ = std::make_unique<grpc::ClientContext>();
  call_->set_deadline(std::chrono::system_clock::now() + kPatience);
  answer_ = std::async(std::launch::async, [call = call_.get(), planner = planners[asked_]] {
    v1::Office rival;
    bool has_answered = v1::Hosts::NewStub(planner)->GetOffice(call, {}, &rival).ok();
    return has_answered ? rival : v1::Office();
  });
  return std::nullopt;
}

}  // namespace pageferry
