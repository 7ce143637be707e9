#include "driver/throttler.h"

#include <future>

namespace pageferry::driver {
namespace {

// At each renewal the VMM also shares the limit out anew among its vCPUs.
constexpr Duration kRenewal = 50ms;

}  // namespace

Throttler::Throttler(Runtime& runtime, SharedCore<Source>& core, std::shared_ptr<LeavingVm> vm)
    : runtime_(runtime), core_(core), vm_(std::move(vm)) {
  core_.lock()->handle_throttling(vm_->throttling());
  thread_->spawn([this] { run(); });
}

Throttler::~Throttler() {
  stopped_ = true;
  event_->notify();
}

void Throttler::run() {
  while (!stopped_) {
    Instant next = runtime_.now() + kRenewal;
    std::optional<Throttle> throttle = core_.lock()->throttle();
    if (throttle) renew(*throttle);
    while (!stopped_ && runtime_.now() < next) event_->wait(next);
  }
}

void Throttler::renew(const Throttle& throttle) {
  auto promise = std::make_shared<std::promise<Result<>>>();
  std::future<Result<>> answer = promise->get_future();
  vm_->throttle(throttle, [promise, event = event_](Result<> result) {
    promise->set_value(std::move(result));
    event->notify();
  });
  while (answer.wait_for(0s) != std::future_status::ready) {
    if (stopped_) return;
    event_->wait(kNever);
  }
  core_.lock()->handle_throttled(throttle, answer.get(), runtime_.now());
}

}  // namespace pageferry::driver
