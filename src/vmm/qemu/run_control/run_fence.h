#pragma once

#include <atomic>

#include "vmm/fence/fence.h"
#include "vmm/qemu/launch/teller.h"
#include "vmm/qemu/run_control/gate.h"
#include "vmm/qemu/run_control/stream_check.h"

namespace pageferry::qemu {

inline constexpr int kExitRefused = 5;  // As docs/cli.md has it.

// Puts the fence ahead of every start of the VM, whoever asks for it, and whether or not the VM is
// attached. It lasts until QEMU exits.
//
// QEMU's own locks keep a second QEMU off the images, so the mark is set once QEMU has those. The
// lock in the fence's directory is held only while the VM runs, since QEMU's own migration starts
// the VM elsewhere while this process lives.
class RunFence final : public fence::Fence {
 public:
  // Make it before main(), and before the gate is installed.
  RunFence(Gate& gate, std::string name, uint64_t ticket, uint64_t domain = 0);

  // For a QEMU that boots the VM, before main(). QEMU may write to a disk merely as it opens it, so
  // this fails if the VM runs, and otherwise keeps it from starting until the machine is built.
  // QEMU exits before it opens an image whose mark refuses it. If it has read tables by then, any
  // later run elsewhere makes this boot stale.
  Result<> take_for_opening_disks();
  // Such a QEMU exits if `admit` fails, which is called with the big lock once the machine is
  // built. Its argument stands in for find_disks() there.
  using AdmitBoot = std::function<Result<>(const std::function<void()>& find_disks)>;
  void ask_once_disks_are_open(AdmitBoot admit) { admit_boot_ = std::move(admit); }
  bool is_of_a_boot() const { return is_of_a_boot_; }

  // Call it before main(). From then on find_disks() tells whether all marks are on local storage,
  // and each start and renewal why a VM on RBD has no fence.
  void tell_through(Teller& teller) { teller_ = &teller; }
  // Tells the fence of the disks that the VM has now. It takes QEMU's big lock.
  void find_disks();
  // Calls that first, since a domain that is not attached has named no disks yet.
  void handle_arrival();
  // Calls find_disks(), and then begin_pause().
  Result<> prepare_pause();
  // As take(). If that fails the gate stays shut, so a `cont` is then refused without waiting
  // there.
  Result<> take_for_resume();
  // Follows that if a manager is to start the guest, and makes every other copy stale. The VM stays
  // taken for a moment, in which a `cont` usually comes.
  void mark_run_for_manager();

 private:
  // QEMU calls these with its big lock.
  void handle_open(const char* path);
  void take_or_exit(const char* path);
  void handle_machine_built();
  Result<> check_bases();
  void note_stop();
  void finish_writes();
  void await_reboot();
  bool is_in(const char* state) const;
  void handle_shutdown();
  Result<> check_tables();
  Result<> admit_write(ImageCommand command);
  void reserve_if(bool is_writing);
  void look_for_fragile_disks();
  Result<> note_tables();
  Result<> admit_cont();
  Result<> admit_stream(bool is_at_end);
  Result<> check_origin();
  void pass();

  // It takes long to find out whether images are fragile, and matters only while the guest stands
  // still. So a start goes by the last answer, if the disks are the same.
  enum class Look : bool { kAtAll, kForAStart };
  void follow_disks(Look look = Look::kAtAll);

  struct Files {
    std::vector<std::string> written, backing, shared;
    bool have_tables = false;
    bool are_fragile = false;
    bool have_jobs = false;  // Or exports.
  };
  Result<Files> list_disks(Look look = Look::kAtAll);
  void use_disks(const Result<Files>& files);
  void tell_of_local_disk(const Files& files);
  void tell_of_trouble();
  void keep_renewing();
  bool may_have_pivoted();
  void renew_or_stop();

  Linker link_;
  int64_t (*clock_)() = link_("cpu_get_clock");
  bool (*runs_)() = link_("runstate_is_running");
  const void* run_states_ = link_("RunState_lookup");
  int (*number_of_)(const void* names, const char* name, int otherwise,
                    QemuError**) = link_("qapi_enum_parse");
  bool (*is_in_state_)(int state) = link_("runstate_check");
  const int* shutdown_action_ = link_("shutdown_action");
  int (*flush_all_)() = link_("bdrv_flush_all");
  bool (*pauses_before_switchover_)() = link_("migrate_pause_before_switchover");
  bool (*is_in_coroutine_)() = link_("qemu_in_coroutine");
  void (*on_shutdown_)(Notifier*) = link_("qemu_register_shutdown_notifier");
  void (*prepare_to_stop_)() = link_("qemu_system_vmstop_request_prepare");
  void (*ask_to_stop_)(int state) = link_("qemu_system_vmstop_request");

  Gate& gate_;
  const Exports qemu_;
  Notifier machine_built_{.context = this};
  Notifier shutdown_{.context = this};
  StreamCheck streams_{gate_, [this](bool is_at_end) { return admit_stream(is_at_end); }};
  AdmitBoot admit_boot_;
  Teller* teller_ = nullptr;
  Synchronized<std::string> told_local_disk_, told_trouble_;
  bool is_of_a_boot_ = false;
  bool is_renewing_ = false;  // Under QEMU's big lock, like the next three.
  Files last_listed_;
  bool has_guest_ended_ = false;  // It has powered off or crashed, and has not run since.
  uint64_t guest_ends_ = 0;
  std::atomic<bool> has_run_ = false;
  std::atomic<bool> has_refused_resume_ = false;
  std::atomic<bool> was_resumed_ = false;  // The VM is ours, though it may have stayed paused.
  std::atomic<bool> may_pivot_ = false;    // A command has reached a block job.
  // As last seen.
  std::atomic<bool> has_disks_ = false, has_tables_ = false, is_fragile_ = false, has_jobs_ = false;
};

}  // namespace pageferry::qemu
