#include "agent/membership/rival_watch.h"

#include <algorithm>
#include <condition_variable>

#include "base/mutex.h"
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

// It needs no thread of its own, since the agent may be unable to start one.
class RivalWatch::Question final : public grpc::ClientUnaryReactor {
 public:
  explicit Question(const std::shared_ptr<grpc::Channel>& planner)
      : stub_(v1::Hosts::NewStub(planner)) {
    context_.set_deadline(std::chrono::system_clock::now() + kPatience);
    stub_->async()->GetOffice(&context_, &request_, &reply_, this);
    StartCall();
  }

  ~Question() override {
    context_.TryCancel();
    ScopedLock lock(mutex_);
    ended_.wait(lock, [&]() PF_REQUIRES(mutex_) { return answer_.has_value(); });
  }

  // A planner that has not answered in time counts as out of office.
  std::optional<v1::Office> answer() {
    ScopedLock lock(mutex_);
    return answer_;
  }

 private:
  void OnDone(const grpc::Status& status) override {
    ScopedLock lock(mutex_);
    answer_ = status.ok() ? reply_ : v1::Office();
    ended_.notify_all();
  }

  std::unique_ptr<v1::Hosts::Stub> stub_;
  grpc::ClientContext context_;
  v1::CellRef request_;
  v1::Office reply_;

  CheckedMutex mutex_;
  std::condition_variable ended_;
  std::optional<v1::Office> answer_ PF_GUARDED_BY(mutex_);
};

RivalWatch::RivalWatch() = default;
RivalWatch::~RivalWatch() = default;

std::optional<size_t> RivalWatch::look(std::span<const std::shared_ptr<grpc::Channel>> planners,
                                       size_t attended, const v1::Office& office) {
  if (question_) {
    const std::optional<v1::Office> rival = question_->answer();
    if (!rival) return std::nullopt;
    question_.reset();
    if (rival->since_unix_ms() != 0 && rank_of(*rival) < rank_of(office)) return asked_;
  }
  if (planners.size() < 2 || office.since_unix_ms() == 0 || now() < next_question_)
    return std::nullopt;
  rest_ = std::clamp(2 * rest_, kFirstRest, kLongestRest);
  next_question_ = now() + rest_;
  asked_ = (asked_ + 1) % planners.size();
  if (asked_ == attended) asked_ = (asked_ + 1) % planners.size();
  question_ = std::make_unique<Question>(planners[asked_]);
  return std::nullopt;
}

}  // namespace pageferry
