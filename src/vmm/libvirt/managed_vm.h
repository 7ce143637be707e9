#pragma once

#include <future>
#include <optional>

#include "base/mutex.h"
#include "base/synchronized.h"
#include "os/wait.h"
#include "vmm/libvirt/command_line.h"
#include "vmm/libvirt/domain.h"
#include "vmm/libvirt/virtio_mem_offer.h"
#include "vmm/qemu/adapter.h"

namespace pageferry::libvirt {

// The domain's VM, as the adapter and the agent know it. Nothing that goes wrong here keeps the
// domain from running: it is only a reason why pageferry cannot move it. Domain has the contracts.
// One thread uses it, and it lasts until QEMU exits.
class ManagedVm final : private qemu::Manager {
 public:
  // What the library's threads have to say.
  struct News {
    bool saved = false;
    bool resumed = false;
    std::vector<Progress> progress;
    std::optional<Review> review;
  };

  // Call it before main(). It looks at the machine once QEMU has built it, on a thread of its own.
  ManagedVm(DomainCommand domain, Fd monitor);

  pollfd poll_request() const { return {bell_.fd(), POLLIN}; }
  News take_news();

  Result<> steer(pageferry_orders orders);
  void await_settings();
  Result<> check_definition();
  Result<> check_hazards();
  bool has_vhost_user() const { return has_vhost_user_; }
  bool review();
  Result<uint64_t> prepare_to_leave(bool needs_no_log);
  bool forbid_pause();
  void leave_running_to_libvirt();
  void expect_any_state();
  Result<> await_vm();
  void stop_waiting();
  void prepare_to_load();
  void allow_taking() { may_take_ = true; }
  void restore_settings();
  Result<> take_disks();
  Result<> take_for_restore();
  void adopt_vm();
  bool follow_memory();
  void finish();

  // Call it before main().
  void tell_through(qemu::Teller& teller) { fence_.tell_through(teller); }

 private:
  // Until the agent has taken up the latest request, a pause can only be for an earlier one.
  enum class Pause { kForbidden, kAsked, kAllowed, kBegun };

  bool may_start_log() override;
  bool may_pause() override;
  bool may_take() override { return may_take_; }
  void handle_saved() override;
  void handle_resumed() override;
  void handle_progress(const pageferry_progress& progress) override;

  Result<> in_background(std::move_only_function<void()> work);
  void await_background();
  Result<> open(Fd monitor);
  Result<> attach(bool incoming);
  Result<> check_fence_can_tell(const std::function<void()>& find_disks);
  Result<> check_movable();
  Result<> find_hazards();
  Review judge();
  void change_offer(Result<> (VirtioMemOffer::*change)(qemu::Monitor&));
  // These two need the machine.
  Result<> look_for_vhost_user();
  vmm::Verdict judge_log(qemu::Machine& machine) const;
  bool refuses_definition() const { return adapter_ && adapter_->machine.refuses_definition(); }
  std::optional<uint64_t> unfinished_request();

  const DomainCommand domain_;
  const qemu::LogTrust trust_ = qemu::LogTrust::after_trial();
  qemu::Gate gate_;
  qemu::RunFence fence_{gate_, domain_.name, domain_.ticket, domain_.hash_of_uuid};
  std::future<void> background_;  // It has the next five to itself.
  Result<> opened_;
  std::optional<qemu::Monitor> monitor_;  // The machine's, which answers even if that is refused.
  std::unique_ptr<qemu::Adapter> adapter_;
  pageferry_vm* vm_ = nullptr;
  VirtioMemOffer offer_;
  bool holds_discards_ = false;
  bool verifies_ = false;  // The latest move from here.
  Instant next_question_;
  Synchronized<pageferry_vm*> leaving_vm_;  // For QEMU's main thread.

  std::atomic<bool> may_take_ = false;
  std::atomic<bool> has_vhost_user_ = false;
  const EventFd bell_;
  CheckedMutex mutex_;
  uint64_t requests_ PF_GUARDED_BY(mutex_) = 0;
  bool is_moving_ PF_GUARDED_BY(mutex_) = false;  // No agent has said that the latest move is over.
  News news_ PF_GUARDED_BY(mutex_);
  Pause pause_ PF_GUARDED_BY(mutex_) = Pause::kForbidden;
};

}  // namespace pageferry::libvirt
