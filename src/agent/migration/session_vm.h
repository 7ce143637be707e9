#pragma once

#include "agent/host/host.h"
#include "agent/migration/keeper.h"
#include "agent/migration/ledger_file.h"
#include "driver/seam/arriving_vm.h"
#include "driver/seam/leaving_vm.h"

// The driver's view of a real VMM and its memory. `host`, `file` and `stop` outlive the result.
namespace pageferry {

// A resume fails, and is not tried, unless `before_resume` succeeds. `keeper` is set to its own.
// `on_resumed` may be called on any thread, also after the result has gone.
std::shared_ptr<driver::LeavingVm> make_leaving_vm(Host& host, LedgerFile& file, Vm vm,
                                                   std::weak_ptr<Keeper>& keeper,
                                                   std::function<Result<>()> before_resume,
                                                   std::function<void()> on_resumed);

// It allows writes to the VM's memory. ArrivingVm::stop_waiting() rings `stop`.
// `found` is the stage at which this agent began or picked up the migration.
std::unique_ptr<driver::ArrivingVm> make_arriving_vm(Host& host, LedgerFile& file,
                                                     wire::Stage found, Vm vm, const EventFd& stop);

// What the two have in common.
template <std::derived_from<driver::Vmm> Interface>
class SessionVm : public Interface {
 public:
  SessionVm(Host& host, LedgerFile& file, Vm vm) : host_(host), file_(file), vm_(std::move(vm)) {
    vm_->time_callbacks();
  }

  bool alive() const override { return vm_->alive(); }
  bool has_exited() const override {
    return !vm_->alive() || vm_->has_exited() || vm_->writes().has_vmm_died();
  }
  bool is_shut_down() const override { return vm_->writes().is_vm_shut_down(); }
  void resume(driver::Vmm::Done done) override { vm_->resume(std::move(done)); }
  void end(pageferry_ending ending) override { vm_->end(ending); }
  CallbackTimes callback_times() const override { return vm_->callback_times(); }
  void release_claim(bool runs_here) override {
    host_.vms.set_state(vm_, runs_here ? v1::Vm::STATE_RUNNING : v1::Vm::STATE_GONE);
  }

 protected:
  Host& host_;
  LedgerFile& file_;
  const Vm vm_;
};

}  // namespace pageferry
