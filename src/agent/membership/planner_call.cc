#include "agent/membership/planner_call.h"

#include <condition_variable>
#include <deque>
#include <utility>

#include "base/mutex.h"

namespace pageferry {

// The hold lets other threads start writes.
class PlannerCall::Reactor final : public grpc::ClientBidiReactor<v1::Report, v1::Orders> {
 public:
  Reactor(std::shared_ptr<grpc::Channel> planner, std::function<void()> wake)
      : stub_(v1::Hosts::NewStub(planner)), wake_(std::move(wake)) {
    stub_->async()->Attend(&context_, this);
    AddHold();
    StartRead(&arriving_);
    StartCall();
  }

  // Waiting keeps the channel from being destroyed on one of gRPC's own threads, which aborts.
  ~Reactor() override {
    context_.TryCancel();
    ScopedLock lock(mutex_);
    ended_.wait(lock, [&]() PF_REQUIRES(mutex_) { return ending_.has_value(); });
  }

  void send(v1::Report report) {
    ScopedLock lock(mutex_);
    if (!open_) return;
    outbox_.push_back(std::move(report));
    if (outbox_.size() == 1) StartWrite(&outbox_.front());
  }

  std::vector<v1::Orders> take() {
    ScopedLock lock(mutex_);
    return std::exchange(inbox_, {});
  }

  std::optional<std::string> ending() {
    ScopedLock lock(mutex_);
    return ending_;
  }

 private:
  void OnWriteDone(bool ok) override {
    ScopedLock lock(mutex_);
    if (!ok || !open_) return;
    outbox_.pop_front();
    if (!outbox_.empty()) StartWrite(&outbox_.front());
  }

  void OnReadDone(bool ok) override {
    {
      ScopedLock lock(mutex_);
      open_ = ok;
      if (ok) inbox_.push_back(std::move(arriving_));
      if (ok) wake_();
    }
    ok ? StartRead(&arriving_) : RemoveHold();
  }

  void OnDone(const grpc::Status& status) override {
    ScopedLock lock(mutex_);
    ending_ = status.error_message();
    ended_.notify_all();
    wake_();
  }

  std::unique_ptr<v1::Hosts::Stub> stub_;
  grpc::ClientContext context_;
  v1::Orders arriving_;

  CheckedMutex mutex_;
  std::condition_variable ended_;
  const std::function<void()> wake_;
  bool open_ PF_GUARDED_BY(mutex_) = true;
  std::deque<v1::Report> outbox_ PF_GUARDED_BY(mutex_);
  std::vector<v1::Orders> inbox_ PF_GUARDED_BY(mutex_);
  std::optional<std::string> ending_ PF_GUARDED_BY(mutex_);
};

PlannerCall::PlannerCall(std::shared_ptr<grpc::Channel> planner, std::function<void()> wake)
    : reactor_(std::make_unique<Reactor>(std::move(planner), std::move(wake))) {}

PlannerCall::~PlannerCall() = default;

void PlannerCall::send(v1::Report report) { reactor_->send(std::move(report)); }

std::vector<v1::Orders> PlannerCall::take() { return reactor_->take(); }

std::optional<std::string> PlannerCall::ending() const { return reactor_->ending(); }

}  // namespace pageferry
