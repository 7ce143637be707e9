#include "vmm/qemu/run_control/gate.h"

#include <unistd.h>

#include <climits>
#include <cstdlib>
#include <utility>

#include "vmm/qemu/hooks/safety.h"

namespace pageferry::qemu {
namespace {

// What QEMU exports for its modules.
using AddRunStateHandler = void*(void (*)(void* context, bool running, int state), void* context,
                                 int priority);
using AddResetHandler = void(void (*)(void* context), void* context);

using AddInitializer = void(void (*)(), int kind);

// QEMU runs this kind of initializer once it knows its types, and before it makes any device.
constexpr int kModuleInitMigration = 0;

Gate* installed = nullptr;  // QEMU gives an initializer no context.

void hook_reset() {
  exported<AddResetHandler>("qemu_register_reset")([](void*) { installed->pass("reset"); },
                                                   nullptr);
}

// QEMU's main thread keeps the big lock until it has acted on this. A debugger is told of no stop
// for a snapshot, and so goes on waiting.
void stop_before_any_vcpu_runs() {
  constexpr int kRunStateSaveVm = 10;
  auto* prepare = exported<void()>("qemu_system_vmstop_request_prepare");
  auto* request = exported<void(int state)>("qemu_system_vmstop_request");
  if (prepare == nullptr || request == nullptr) ::_exit(EXIT_FAILURE);  // There is no VM yet.
  prepare();
  request(kRunStateSaveVm);
}

}  // namespace

Result<> Gate::install() {
  auto* on_run_state = exported<AddRunStateHandler>("qemu_add_vm_change_state_handler_prio");
  auto* on_machine_built = exported<void(Notifier*)>("qemu_add_machine_init_done_notifier");
  auto* add_initializer = exported<AddInitializer>("register_module_init");
  if (on_run_state == nullptr || on_machine_built == nullptr || add_initializer == nullptr ||
      exported("qemu_register_reset") == nullptr) {
    return fail(Error::Kind::kRefused,
                "this program exports none of QEMU's hooks, so nothing could keep the VM from "
                "running twice. Use a QEMU that was built with --enable-modules");
  }
  on_run_state(
      [](void* gate, bool running, int) {
        if (!running) return;
        if (static_cast<Gate*>(gate)->puts_off_start()) return stop_before_any_vcpu_runs();
        static_cast<Gate*>(gate)->pass("start");
        static_cast<Gate*>(gate)->commands_.handle_start();
      },
      this, INT_MIN);
  // QEMU resets in the order of registration, and a device may write memory as it is reset. From
  // QEMU 9 on a reset handler is an object, and none can be made before main().
  installed = this;
  if (exported("qemu_register_resettable") == nullptr) {
    hook_reset();
  } else {
    add_initializer(hook_reset, kModuleInitMigration);
  }
  machine_built_.notify = [](Notifier*, void*) {
    // Later, a reset might be under way, and QEMU aborts if a handler is added then.
    exported<AddResetHandler>("qemu_register_reset")([](void*) { ++installed->resets_; }, nullptr);
    installed->has_commands_ = catching([] { return installed->commands_.install(); });
    return 0;
  };
  on_machine_built(&machine_built_);
  return {};
}

void Gate::expect_boot() {
  ScopedLock lock(mutex_);
  boot_ = Boot::kInspected;
}

bool Gate::puts_off_cont() {
  ScopedLock lock(mutex_);
  bool puts_off = boot_ == Boot::kInspected || saves();
  has_put_off_cont_ |= puts_off;
  return puts_off;
}

bool Gate::puts_off_start() {
  ScopedLock lock(mutex_);
  has_put_off_cont_ |= boot_ == Boot::kInspected;
  return boot_ == Boot::kInspected;
}

bool Gate::take_put_off_cont() {
  ScopedLock lock(mutex_);
  return std::exchange(has_put_off_cont_, false);
}

void Gate::expect_verdict() {
  ScopedLock lock(mutex_);
  if (boot_ == Boot::kInspected) boot_ = Boot::kAwaitsVerdict;
}

bool Gate::admit_boot() {
  ScopedLock lock(mutex_);
  boot_ = Boot::kAdmitted;
  changed_.notify_all();
  return std::exchange(has_put_off_cont_, false);
}

Result<> Gate::shut() {
  ScopedLock lock(mutex_);
  if (state_ == State::kSpoiled) return fail("the VM was started or reset while it was saved");
  state_ = State::kShut;
  return {};
}

bool Gate::is_saving() {
  ScopedLock lock(mutex_);
  return saves();
}

bool Gate::is_loading() {
  ScopedLock lock(mutex_);
  return state_ == State::kLoading;
}

void Gate::enter(State state) {
  ScopedLock lock(mutex_);
  state_ = state;
  changed_.notify_all();
}

void Gate::pass(std::string_view what) {
  await(what);
  ScopedLock lock(mutex_);
  if (on_start_) on_start_();
}

void Gate::await(std::string_view what) {
  ScopedLock lock(mutex_);
  changed_.wait(lock, [&]() PF_REQUIRES(mutex_) { return boot_ != Boot::kAwaitsVerdict; });
  if (state_ == State::kSaving) state_ = State::kSpoiled;
  if (state_ == State::kLoading) {
    say({"QEMU was told to ", what, " a VM that it was still loading"});
    ::_exit(EXIT_FAILURE);
  }
  if (state_ == State::kShut) say({"the ", what, " waits until this host owns the VM"});
  changed_.wait(lock, [&]() PF_REQUIRES(mutex_) { return state_ != State::kShut; });
  if (state_ == State::kMoved) ::_exit(EXIT_SUCCESS);
}

}  // namespace pageferry::qemu
