#include "vmm/qemu/run_control/run_commands.h"

#include "base/units.h"
#include "os/poll_until.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/hooks/yank_guard.h"
#include "vmm/qemu/run_control/gate.h"

namespace pageferry::qemu {
namespace {

constexpr Duration kBetweenTries = 100ms;

RunCommands* installed = nullptr;  // QEMU gives a command no context.

}  // namespace

void RunCommands::guard_others(bool incoming) {
  others_.emplace(Commands::that_may_disturb_a_switchover());
  needing_disks_.emplace(Commands::that_may_disturb_a_switchover()).speak_of_a_stopped_vm();
  is_incoming_ = incoming;
  refuses_stops_ = incoming;
}

Result<> RunCommands::install() {
  PF_TRY(link_.check());
  installed = this;
  PF_TRY(wrap(
      "cont", "hmp_cont",
      [](void* arguments, void* answer, QemuError** error) {
        bool unless_stopped = installed->take_argument(arguments, kUnlessStopped);
        if (installed->admits_cont(unless_stopped, error))
          installed->qmp_cont_(arguments, answer, error);
      },
      [](void* monitor, const void* arguments) {
        if (installed->admits_cont(false, nullptr)) installed->human_cont_(monitor, arguments);
      }));
  PF_TRY(wrap(
      "system_reset", "hmp_system_reset",
      [](void* arguments, void* answer, QemuError** error) {
        if (installed->admits_reset()) installed->qmp_reset_(arguments, answer, error);
      },
      [](void* monitor, const void* arguments) {
        if (installed->admits_reset()) installed->human_reset_(monitor, arguments);
      }));
  PF_TRY(wrap(
      "stop", "hmp_stop",
      [](void* arguments, void* answer, QemuError** error) {
        if (installed->take_argument(arguments, kForSave)) {
          if (installed->begins_save_by_a_stop(error))
            installed->qmp_stop_(arguments, answer, error);
          return;
        }
        if (installed->admits_stop()) return installed->qmp_stop_(arguments, answer, error);
        installed->make_error_(error, __FILE__, __LINE__, "RunCommands", "%s", kRefusal);
      },
      [](void* monitor, const void* arguments) {
        (installed->admits_stop() ? installed->human_stop_ : refuse_human)(monitor, arguments);
      }));
  spare_own_monitors(find_command_(qmp_commands_, "yank"));
  if (on_plug_) PF_TRY(call_after_plugs([] { installed->on_plug_(); }));
  if (!others_) return {};
  PF_TRY(watch_for_swaps());
  PF_TRY(others_->find());
  PF_TRY(needing_disks_->find());
  hold_others(is_incoming_);
  return {};
}

void RunCommands::hold_others(bool held) {
  releases_at_start_ = false;
  if (others_) others_->set_enabled(!held);
}

void RunCommands::hold_until_start(bool held) {
  if (!needing_disks_) return;
  needing_disks_->set_enabled(true);  // So that it has the last word again.
  needing_disks_->set_enabled(!held || is_in("running"));
}

Result<> RunCommands::regain_disks() {
  if (take_disks_) PF_TRY(take_disks_());
  if (!gate_.is_saving()) take_disks_ = nullptr;
  return {};
}

// A debugger starts the VM by no command, so it cannot be told no, and takes no disks.
void RunCommands::handle_start() {
  if (gate_.is_saving()) cancel_migration_(nullptr);
  if (Result<> taken = regain_disks(); !taken) {
    say({"the start waits, since ", taken.error().message});
    std::ignore = poll_until(kNever, kBetweenTries, [this] { return regain_disks(); });
  }
  hold_until_start(false);
  if (releases_at_start_) hold_others(false);
}

bool RunCommands::take_argument(void* arguments, const char* name) const {
  bool has_it = has_argument_(arguments, name) != 0;
  drop_argument_(arguments, name);
  return has_it;
}

Result<> RunCommands::wrap(const char* name, const char* human_name, QmpHandler* qmp,
                           HumanHandler* human) {
  void** slot = PF_TRY(find_human_handler(human_name));
  QmpCommand* command = find_command_(qmp_commands_, name);
  if (command == nullptr || (command->handler != qmp_cont_ && command->handler != qmp_stop_ &&
                             command->handler != qmp_reset_)) {
    return fail(Error::Kind::kRefused, "this QEMU's command {} has an unknown layout", name);
  }
  command->handler = qmp;
  *slot = reinterpret_cast<void*>(human);
  return {};
}

void RunCommands::refuse_stops(bool refused) {
  refuses_stops_ = refused;
  if (refused) was_stopped_ = false;
}

bool RunCommands::admits_stop() {
  if (refuses_stops_ && !is_in("running")) return false;
  was_stopped_ = true;
  return true;
}

bool RunCommands::begins_save_by_a_stop(QemuError** error) {
  gate_.expect_save();
  if (!is_in("running")) return false;
  was_stopped_ = false;  // A debugger may have started it since.
  if (!gate_.puts_off_cont()) return false;
  Result<> admitted = admit_save_ ? catching(admit_save_) : Result<>();
  if (admitted) return true;
  make_error_(error, __FILE__, __LINE__, "RunCommands", "%s", admitted.error().message.c_str());
  return false;
}

bool RunCommands::admits_cont(bool unless_stopped, QemuError** error) {
  if (unless_stopped && was_stopped_) return false;
  was_stopped_ = false;
  if (is_in("inmigrate")) {
    // That is all that QEMU 10 does. 7.2 would also read the disks' tables now, and never again.
    if (!gate_.is_loading()) *starts_after_load_ = 1;
    return false;
  }
  if (gate_.puts_off_cont()) return false;
  // In these two states the command does nothing.
  if (is_in("running") || is_in("finish-migrate")) return true;
  Result<> admitted = admit_cont_();
  if (admitted) admitted = regain_disks();
  if (admitted) return true;
  const char* why = admitted.error().message.c_str();
  if (error == nullptr) say(why);
  make_error_(error, __FILE__, __LINE__, "RunCommands", "%s", why);
  return false;
}

}  // namespace pageferry::qemu
