#include "vmm/library/vm_fence.h"

#include "base/limits.h"
#include "os/memfd.h"
#include "os/poll_until.h"
#include "vmm/library/callback_thread.h"
#include "vmm/library/shortage.h"

namespace pageferry::vmm {

using fence::Fence;

constexpr Duration kBetweenTakes = 100ms;

VmFence::VmFence(const pageferry_options& options) : options_(options) {
  if (options.why_no_fence != nullptr) return;
  fence_.emplace(options.name, options.manager.ticket, Fence::ImageLocks::kOurs,
                 fence::find_directory());
}

VmFence::~VmFence() {
  end();
  if (renewal_.joinable()) renewal_.join();
}

void VmFence::end() {
  on_overtaken_.store(nullptr);
  if (!std::exchange(has_ended_, true)) ending_.set_value();
}

Result<> VmFence::use(auto step) { return fence_ ? retry_if_short(step) : Result<>(); }

void VmFence::find_disks() {
  const char* const* path = options_.disks != nullptr ? options_.disks(options_.context) : nullptr;
  std::vector<std::string> paths;
  for (; path != nullptr && *path != nullptr; ++path) paths.emplace_back(*path);
  fence_->set_disks(paths);
  if (!renewal_.joinable() && (!paths.empty() || !fence::find_directory().empty())) keep_renewing();
}

// If no thread can be had, the next move tries again.
void VmFence::keep_renewing() {
  std::ignore = fail_if_short([this] {
    renewal_ = start_library_thread("pf-fence", [this] { renew_until_end(); });
    return Result<>();
  });
}

void VmFence::renew_until_end() {
  while (end_.wait_for(Fence::kRenewalInterval) == std::future_status::timeout) {
    if (renew()) continue;
    on_overtaken_.with([](const std::function<void()>& call) {
      if (call) call();
    });
  }
  retry_if_short([this] {
    fence_->reclaim_images();
    fence_->handle_stop();
    fence_->handle_ending();
  });
}

Result<> VmFence::renew() {
  return use(
      [this] { return take_for_users_start() ? fence_->renew() : fence_->check_not_stale(); });
}

Result<> VmFence::take_for_users_start() {
  std::scoped_lock lock(mending_lapse_);
  if (lapse_ != Lapse::kRunsUntaken) return {};
  PF_TRY(fence_->start());
  lapse_ = Lapse::kNone;
  return {};
}

Result<> VmFence::begin() {
  return use([this]() -> Result<> {
    find_disks();
    fence_->probe();
    if ((options_.flags & PAGEFERRY_INCOMING) != 0) return {};
    if (options_.manager.ticket == 0) return fence_->take_to_boot();
    fence_->handle_boot();  // A manager has started its VM already.
    return {};
  });
}

Result<int> VmFence::why_none() {
  std::string why = fence_ ? fence_->why_none() : options_.why_no_fence(options_.context);
  why.resize(std::min(why.size(), kMaxReasonBytes));
  answer_ = PF_TRY(create_memfd("pageferry-fence", std::as_bytes(std::span(why))));
  return answer_.get();
}

bool VmFence::has_missed_last_run(const fence::Move& departure) {
  return fence_ ? fence_->has_missed_last_run(departure)
                : (options_.flags & PAGEFERRY_FENCE_MISSED_A_RUN) != 0;
}

void VmFence::set_move(const pageferry_move& move) {
  if (fence_)
    fence_->set_move(
        {move.id, move.resuming_attempt, move.attempt_that_never_ran, move.began_unix_ms});
}

Result<> VmFence::before_pause() {
  return use([this]() -> Result<> {
    find_disks();
    PF_TRY(take_for_users_start());
    PF_TRY(fence_->begin_pause());
    std::scoped_lock lock(mending_lapse_);
    lapse_ = Lapse::kNone;
    return {};
  });
}

Result<> VmFence::after_save(std::span<const std::byte> state) {
  return use([&] { return fence_->handle_saved(state); });
}

void VmFence::after_move() {
  if (fence_) retry_if_short([this] { fence_->handle_ending(); });
}

Result<> VmFence::before_load(std::span<const std::byte> state) {
  return use([&] {
    find_disks();
    return fence_->expect(state);
  });
}

Result<> VmFence::take() {
  Result<> taken = use([this] { return fence_->take(); });
  Lapse none = Lapse::kNone;
  if (taken) lapse_ = none;
  if (!taken) lapse_.compare_exchange_strong(none, Lapse::kLeftUntaken);
  return taken;
}

void VmFence::will_run() {
  if (!fence_) return;
  poll_until(kNever, kBetweenTakes,
             [this] { return lapse_ == Lapse::kNone || is_given_up_ || take(); });
  retry_if_short([this] { fence_->handle_start(); });
}

void VmFence::note_running() {
  Lapse left = Lapse::kLeftUntaken;
  lapse_.compare_exchange_strong(left, Lapse::kRunsUntaken);
}

int VmFence::resume() {
  if (!fence_) return options_.callbacks.resume(options_.context);
  const Result<> lent = use([this] { return fence_->lend_images(); });
  const int status = lent ? options_.callbacks.resume(options_.context) : -EIO;
  retry_if_short([this] { fence_->reclaim_images(); });
  return status;
}

bool VmFence::pause_if_overtaken() {
  if (renew() || options_.callbacks.pause(options_.context) != 0) return false;
  retry_if_short([this] { fence_->handle_stop(); });
  lapse_ = Lapse::kLeftUntaken;
  return true;
}

void VmFence::give_up() {
  is_given_up_ = true;
  if (fence_) fence_->give_up();
}

}  // namespace pageferry::vmm
