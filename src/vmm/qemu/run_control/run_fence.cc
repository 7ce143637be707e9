#include "vmm/qemu/run_control/run_fence.h"

#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <thread>

#include "os/poll_until.h"
#include "vmm/fence/own_locks.h"
#include "vmm/qemu/disks/block_layer.h"
#include "vmm/qemu/disks/guest_drives.h"
#include "vmm/qemu/disks/jobs.h"
#include "vmm/qemu/disks/open_hook.h"
#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/inspect/outside_disks.h"
#include "vmm/qemu/rbd/hook.h"
#include "vmm/qemu/rbd/paths.h"

namespace pageferry::qemu {
namespace {

using Kind = fence::MarkFile::Kind;

constexpr Duration kBetweenLooks = 100ms;
// Another VMM that wants the lock meanwhile waits for longer than this.
constexpr Duration kWaitForCont = fence::kPatienceForLock / 2;
// libvirt resets a guest that has powered off, and starts it again, within milliseconds.
constexpr Duration kWaitForReboot = 10s;
constexpr Duration kPatienceForLeftImage = 1s;
constexpr int kRunStatePaused = 4;
constexpr int kShutdownActionPowerOff = 0;

RunFence* installed = nullptr;  // QEMU gives a command no context.

// There is no VM yet, and to close the disks would be to write them.
[[noreturn]] void exit_as_refused(const Error& error) {
  say(error.message);
  withdraw_from_rbd_images();
  ::_exit(kExitRefused);
}

}  // namespace

RunFence::RunFence(Gate& gate, std::string name, uint64_t ticket, uint64_t domain)
    : Fence(
          std::move(name), ticket, ImageLocks::kTheVmms, fence::find_directory(),
          [domain](Kind kind, const std::string& path, uint32_t vm) {
            return open_rbd_store(kind, path, vm, domain);
          },
          domain),
      gate_(gate) {
  gate.commands().ask_before_cont([this] { return catching([&] { return admit_cont(); }); });
  gate.commands().on_plug([this] {
    MemoryPatience patience;
    follow_disks();
    forget_stream();  // The VM stays, so that was the memory of a snapshot.
    if (is_of_a_boot_ && !has_run_) std::ignore = note_tables();  // A plug cannot be refused.
  });
  using Handler = void(void* context, bool running, int state);
  auto* add_handler =
      exported<void*(Handler*, void*, int)>("qemu_add_vm_change_state_handler_prio");
  auto* add_notifier = exported<void(Notifier*)>("qemu_add_machine_init_done_notifier");
  if (add_handler == nullptr || add_notifier == nullptr) return;  // The gate refuses such a QEMU.
  machine_built_.notify = [](Notifier* notifier, void*) {
    MemoryPatience patience;
    static_cast<RunFence*>(notifier->context)->handle_machine_built();
    return 0;
  };
  add_notifier(&machine_built_);
  // This comes ahead of the gate's, where the ledger notes the run. The storage may hang, and a
  // QEMU that is killed for that has to count as one that never ran.
  add_handler(
      [](void* context, bool running, int) {
        MemoryPatience patience;
        auto& self = *static_cast<RunFence*>(context);
        running ? self.pass() : self.note_stop();
      },
      this, INT_MIN);
}

void RunFence::note_stop() {
  has_jobs_ = may_have_jobs_or_exports();
  look_for_fragile_disks();
  set_fragile(is_fragile_ || has_jobs_);
  // A QEMU that exits is in the first state too.
  has_guest_ended_ = (is_in("shutdown") && *shutdown_action_ != kShutdownActionPowerOff) ||
                     is_in("guest-panicked");
  if (has_guest_ended_) {
    handle_guest_end();
    await_reboot();
  } else {
    finish_writes();
    handle_stop();
  }
  keep_renewing();
}

// QEMU does this only after the lock would have gone, and a late write could then land after
// another copy's. A job keeps the disks reserved, and a drain would wake it ahead of its speed
// limit.
void RunFence::finish_writes() {
  if (!link_.check() || has_jobs_ || is_in_coroutine_() || !holds_any_lock()) return;
  block_layer::drain();
  flush_all_();
}

// QEMU has flushed its disks by the time that another thread gets its big lock.
void RunFence::await_reboot() {
  auto end_wait = [this, end = ++guest_ends_] {
    std::this_thread::sleep_for(kWaitForReboot);
    BigLock lock(qemu_);
    if (has_guest_ended_ && end == guest_ends_) stop_awaiting_start();
  };
  if (start_thread("pf-fence", end_wait)) return;
  finish_writes();
  stop_awaiting_start();
}

bool RunFence::is_in(const char* state) const {
  return link_.check() && is_in_state_(number_of_(run_states_, state, -1, nullptr));
}

Result<> RunFence::take_for_opening_disks() {
  is_of_a_boot_ = true;
  installed = this;
  call_before_opening([](const char* path) { installed->handle_open(path); });
  call_after_opening_rbd([](const std::string& path) {
    if (may_have_rbd_mark(path, installed->vm(), installed->domain()))
      installed->take_or_exit(path.c_str());
  });
  return catching([this] { return take_to_open(); });
}

// A file without a mark can refuse nothing, and may be no image.
void RunFence::handle_open(const char* path) {
  if (::getxattr(path, fence::MarkFile::kAttribute, nullptr, 0) < 0 &&
      (errno == ENODATA || errno == ENOTSUP || errno == ENOENT))
    return;
  take_or_exit(path);
}

void RunFence::take_or_exit(const char* path) {
  if (Result<> taken = catching([&] { return take_to_open(path); }); !taken)
    exit_as_refused(taken.error());
}

void RunFence::handle_machine_built() {
  call_before_opening(nullptr);
  call_after_opening_rbd(nullptr);
  streams_.install();
  installed = this;
  ask_before_writes(
      [](ImageCommand command) {
        return catching([=] { return installed->admit_write(command); });
      },
      [] {
        MemoryPatience patience;
        installed->reserve_if(/*is_writing=*/false);
      });
  shutdown_.notify = [](Notifier* notifier, void*) {
    MemoryPatience patience;
    static_cast<RunFence*>(notifier->context)->handle_shutdown();
    return 0;
  };
  if (link_.check()) on_shutdown_(&shutdown_);
  if (!is_of_a_boot_) return;
  auto admit = [this]() -> Result<> {
    if (admit_boot_) PF_TRY(admit_boot_([this] { use_disks(list_disks()); }));
    PF_TRY(check_bases());
    return note_tables();
  };
  if (Result<> admitted = catching(admit); !admitted) exit_as_refused(admitted.error());
  let_go();
}

Result<> RunFence::check_bases() {
  if (!has_rbd_images()) return {};
  use_disks(list_disks());
  return check_opened_disks();
}

// QEMU reads an image's tables as it opens it, and not again at the first `cont`.
Result<> RunFence::note_tables() {
  const Result<Files> disks = list_disks();
  if (disks && !disks->have_tables) return {};
  use_disks(disks);
  return handle_opening();
}

// As it closes an image that it holds, QEMU stores bitmaps and frees clusters by its own tables.
Result<> RunFence::check_tables() {
  if (!link_.check() || runs_()) return {};
  const Result<Files> disks = list_disks();
  if (!disks || !disks->have_tables || block_layer::has_inactive()) return {};
  use_disks(disks);
  return check_may_close();
}

Result<> RunFence::admit_write(ImageCommand command) {
  if (link_.check() && !runs_()) stop_awaiting_start();
  if (link_.check() && may_have_jobs_or_exports()) may_pivot_ = true;
  if (!link_.check() || (runs_() && !command.closes_a_node) || block_layer::has_inactive())
    return {};
  if (!is_in_coroutine_()) use_disks(list_disks());  // There QEMU 10 would abort at the question.
  // libvirt gives a file back to root next, and nothing reaches an RBD image that is closed.
  if (command.closes_a_node) await_notes_on_left_images(now() + kPatienceForLeftImage);
  if (runs_()) return {};
  if ((!has_tables_ && !command.reaches_raw_disks) || are_images_guarded()) return {};
  reserve_if(/*is_writing=*/true);
  // A boot that waits holds nobody up, so it has to win the VM before it writes, as at a `cont`.
  if (is_of_a_boot_ && !has_run_ && command.is_meant_to_write && !gate_.is_saving()) {
    PF_TRY(start());
    handle_stop();
    return {};
  }
  // Another's lock is no reason: the destination of a block migration gets such commands.
  if (!check_may_close()) return check_not_stale();
  // To a boot that waits with the old tables, this is as good as a run.
  if ((has_run_ || was_resumed_) && has_tables_ && !gate_.is_saving()) {
    if (check_origin()) std::ignore = start();
    handle_stop();
  }
  return {};
}

// No boot may come while QEMU writes the disks, whether or not the guest does.
void RunFence::reserve_if(bool is_writing) {
  if (!link_.check() || runs_()) return;
  has_jobs_ = may_have_jobs_or_exports();
  if (!is_writing) look_for_fragile_disks();
  set_fragile(is_fragile_ || has_jobs_ || is_writing);
  update_reservations();
  keep_renewing();
}

// Any write may have set an image's dirty flag. A move clears that as it lets go of the image.
// A job reserves the disks anyway, and a drain would wake it ahead of its speed limit.
void RunFence::look_for_fragile_disks() {
  if (!has_tables_ || has_jobs_ || gate_.is_saving() || is_in_coroutine_()) return;
  block_layer::drain();
  if (const Result<Files> disks = list_disks()) is_fragile_ = disks->are_fragile;
}

void RunFence::handle_shutdown() {
  if (const Result<> is_fresh = check_tables(); !is_fresh) {
    say({"QEMU exits without closing its disks, since ", is_fresh.error().message});
    ::_exit(EXIT_SUCCESS);
  }
}

void RunFence::find_disks() {
  Result<Files> disks;
  {
    BigLock lock(qemu_);
    disks = list_disks();
  }
  use_disks(disks);
  if (disks && teller_ != nullptr) tell_of_local_disk(*disks);
}

// This host may export such a file system, so the fence still counts on the marks there.
void RunFence::tell_of_local_disk(const Files& files) {
  const bool is_local = !files.written.empty() && fence::find_directory().empty() &&
                        std::ranges::all_of(files.written, fence::is_on_local_file_system);
  const std::string disk = is_local ? files.written.front() : "";
  told_local_disk_.with([&](std::string& told) {
    if (std::exchange(told, disk) != disk)
      teller_->tell([&](vmm::Facts& facts) { facts.local_disk = disk; });
  });
}

void RunFence::tell_of_trouble() {
  if (teller_ == nullptr) return;
  told_trouble_.with([&](std::string& told) {
    const std::string why = has_rbd_images() ? why_none() : "";
    if (std::exchange(told, why) != why)
      teller_->tell([&](vmm::Facts& facts) { facts.why_no_fence = why; });
  });
}

void RunFence::handle_arrival() {
  find_disks();
  Fence::handle_arrival();
}

Result<> RunFence::prepare_pause() {
  find_disks();
  PF_TRY(check_origin());
  return begin_pause();
}

Result<> RunFence::take_for_resume() {
  Result<> taken = take();
  has_refused_resume_ = !taken;
  if (taken) was_resumed_ = true;
  return taken;
}

// Without a thread to end the wait, there is none.
void RunFence::mark_run_for_manager() {
  handle_start_ahead();
  auto end_wait = [this] {
    std::this_thread::sleep_for(kWaitForCont);
    stop_awaiting_start();
  };
  if (!start_thread("pf-fence", end_wait)) stop_awaiting_start();
}

// `cont` takes the disks, and may write to them, before pass() is reached.
Result<> RunFence::admit_cont() {
  if (has_refused_resume_) PF_TRY(check());
  gate_.await("start");
  follow_disks(Look::kForAStart);
  PF_TRY(check_origin());
  Result<> admitted = rehearse_start();
  auto is_decided = [&] { return admitted || admitted.error().kind == Error::Kind::kRefused; };
  if (!has_guest_ended_ || is_decided()) return admitted;
  // libvirt ends a domain if the `cont` of its reboot fails.
  say({"the reboot waits, since ", admitted.error().message});
  poll_until(kNever, kBetweenLooks, [&] {
    admitted = rehearse_start();
    return is_decided();
  });
  return admitted;
}

// A stream's name is the nanosecond at which the guest's clock has stopped, which it carries.
Result<> RunFence::admit_stream(bool is_at_end) {
  follow_disks();
  std::ignore = check_origin();
  PF_TRY(check_not_stale());
  // libvirt asks for that pause in each migration, and never in a save, which it begins stopped.
  const bool is_save = link_.check() && !pauses_before_switchover_();
  const int64_t name = (is_at_end || is_save) && link_.check() && !runs_() ? clock_() : 0;
  if (name == 0) return {};
  note_stream(std::as_bytes(std::span(&name, 1)), is_save);
  if (is_save) PF_TRY(check_stream_is_named());
  return check_restore_can_be_marked();
}

// This comes before the copy is handed on, and before a start of its own outdates its stream.
Result<> RunFence::check_origin() {
  const int64_t name = is_of_a_boot_ || has_run_ || !link_.check() ? 0 : clock_();
  return name != 0 ? follow_stream(std::as_bytes(std::span(&name, 1))) : Result<>();
}

// Nothing tells of an image that a mirror has brought, or left behind for others to use.
void RunFence::follow_disks(Look look) {
  if (look != Look::kForAStart) stop_awaiting_start();
  if (is_taken()) return;  // By a move, which has just done this.
  use_disks(list_disks(look));
  handle_plug();
  keep_renewing();
}

// QEMU can no longer be told no. This waits only for a debugger, or if admit_cont() has lost a
// race.
void RunFence::pass() {
  if (gate_.puts_off_start()) return;  // The gate stops it again.
  gate_.await("start");
  has_run_ = true;
  has_guest_ended_ = false;
  keep_rbd_locks_at_exit();
  has_jobs_ = false;  // The lock stands for them.
  follow_disks(Look::kForAStart);
  forget_stream();
  if (Result<> started = start(); !started) {
    say({"the start waits, since ", started.error().message});
    std::ignore = poll_until(kNever, kBetweenLooks, [this] { return start(); });
  }
  tell_of_trouble();
  keep_renewing();
}

// If no thread can be had, the next start tries again.
void RunFence::keep_renewing() {
  if (is_renewing_ || !(has_jobs_ || has_disks_ || holds_lock_on(Kind::kOwnFile))) return;
  auto body = [this] {
    for (;;) {
      std::this_thread::sleep_for(kRenewalInterval);
      renew_or_stop();
    }
  };
  is_renewing_ = start_thread("pf-fence", body).has_value();
}

// A failover needs a mark on the image that a mirror has brought, even if the guest stands
// still. A copy that is saved, or has yet to arrive, finds it at its `cont`.
bool RunFence::may_have_pivoted() {
  if (!may_pivot_) return false;
  BigLock lock(qemu_);
  if (may_have_jobs_or_exports()) return false;
  may_pivot_ = false;
  return runs_() || !(gate_.is_saving() || block_layer::has_inactive());
}

void RunFence::renew_or_stop() {
  if (has_jobs_) {  // Nothing tells of their end.
    BigLock lock(qemu_);
    reserve_if(/*is_writing=*/false);
  }
  // One that has been unplugged must not stay open, nor stop the guest.
  if (may_have_pivoted() || suspects_later_run() || holds_lock_on(Kind::kImage) ||
      has_closed_rbd_image()) {
    find_disks();
    handle_plug();
  }
  Result<> is_fresh = renew();
  tell_of_trouble();
  if (!link_.check()) return;
  if (!is_fresh) {
    say({"the guest is stopped, since ", is_fresh.error().message});
    prepare_to_stop_();
    ask_to_stop_(kRunStatePaused);
  } else if (has_jobs_) {  // Storage may drop a reservation too.
    is_fresh = check_not_stale();
  }
  if (is_fresh) return;
  BigLock lock(qemu_);
  has_jobs_ = false;
  if (!may_have_jobs_or_exports() || block_layer::has_inactive()) return;
  pause_jobs_and_close_exports();
  say({"block jobs are paused and exports closed, since ", is_fresh.error().message});
}

void RunFence::use_disks(const Result<Files>& files) {
  if (!files) return say({"the fence keeps to the disks that it knows: ", files.error().message});
  has_disks_ = !files->written.empty();
  has_tables_ = files->have_tables;
  is_fragile_ = files->are_fragile;
  set_fragile(files->are_fragile || files->have_jobs);
  set_disks(files->written, files->backing, files->shared);
}

Result<RunFence::Files> RunFence::list_disks(Look look) {
  return catching([&]() -> Result<Files> {
    Files files{.have_jobs = may_have_jobs_or_exports()};
    for (block_layer::WritableDisk& disk : PF_TRY(block_layer::writable_disks(qemu_))) {
      std::ranges::transform(disk.files, disk.files.begin(), path_for_fence);
      files.written.push_back(disk.files.front());
      files.backing.insert(files.backing.end(), disk.files.begin() + 1, disk.files.end());
      if (disk.is_shared) files.shared.push_back(disk.files.front());
      files.have_tables |= disk.has_tables;
    }
    std::ranges::move(PF_TRY(outside_disks()), std::back_inserter(files.written));
    const bool is_known = look == Look::kForAStart && files.written == last_listed_.written;
    files.are_fragile =
        files.have_tables &&
        (is_known ? last_listed_.are_fragile : PF_TRY(block_layer::has_fragile_image(qemu_)));
    return last_listed_ = files;
  });
}

}  // namespace pageferry::qemu
