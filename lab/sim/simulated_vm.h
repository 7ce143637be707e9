#pragma once

#include "driver/seam/arriving_vm.h"
#include "driver/seam/leaving_vm.h"
#include "sim/migration.h"

// The driver's view of a simulated VMM. The migration outlives the result.
namespace pageferry::sim {

std::shared_ptr<driver::LeavingVm> make_leaving_vm(Migration& migration, Vmm& vmm);
std::unique_ptr<driver::ArrivingVm> make_arriving_vm(Migration& migration, Vmm& vmm);

// What the two have in common. Its methods yield wherever a thread could be overtaken between
// leaving the core and reaching the kernel or the VMM.
template <std::derived_from<driver::Vmm> Interface>
class SimulatedVm : public Interface {
 public:
  SimulatedVm(Migration& migration, sim::Vmm& vmm) : migration_(migration), vmm_(vmm) {}

  bool alive() const override { return !vmm_.is_known_to_be_gone(); }
  bool has_exited() const override { return !vmm_.alive(); }
  void begin(driver::Vmm::Done done) override {
    process_.yield();
    vmm_.begin(migration_.file(), std::move(done));
  }
  void resume(driver::Vmm::Done done) override {
    process_.yield();
    vmm_.resume(std::move(done));
  }
  void end(pageferry_ending ending) override {
    process_.yield();
    vmm_.end(ending);
  }
  CallbackTimes callback_times() const override { return {}; }
  void release_claim(bool /*runs_here*/) override { migration_.release_claim(); }

 protected:
  Migration& migration_;
  sim::Vmm& vmm_;
  Process& process_ = migration_.process();
  const Layout& layout_ = vmm_.guest().layout();
};

}  // namespace pageferry::sim
