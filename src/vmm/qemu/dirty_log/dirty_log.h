#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "base/units.h"
#include "vmm/qemu/dirty_log/kvm_syncs.h"
#include "vmm/qemu/dirty_log/log_guard.h"
#include "vmm/qemu/hooks/blocker.h"
#include "vmm/qemu/inspect/log_trust.h"

namespace pageferry::qemu {

// QEMU's own log of the 4 KiB blocks that vCPUs and devices have written. start(), collect() and
// stop() are as pageferry_dirty_log has them. It lasts until QEMU exits.
//
// KVM and vhost each keep a log, which a sync merges into one bitmap in QEMU. TCG and emulated
// devices mark that bitmap themselves. QEMU's own migrations and snapshots clear the same marks as
// collect() does, so the log is never on while one of those runs: whichever comes second is
// refused.
class DirtyLog {
 public:
  DirtyLog(const Exports& qemu, Monitor& monitor, const Ram& ram, Blocker& blocker,
           const Gate& gate)
      : qemu_(qemu), monitor_(monitor), ram_(ram), blocker_(blocker), guard_(ram, devices_, gate) {}

  // It needs a BigLock.
  Result<> install();
  // The thread that would call stop() may be stalled. So a command that the log would stand in the
  // way of asks this first, and turns the log off by itself. This takes the big lock.
  void yield_unless(std::function<bool()> is_wanted);

  // Fails for a QEMU, or a machine, whose log cannot be trusted in such a move.
  Result<> check_usable(bool move_verifies = false);
  void set_trust(LogTrust trust) { trust_ = std::move(trust); }
  // For the empty machine of a trial, after start(). Fails unless devices' writes are marked where
  // this expects them.
  Result<> test_layout();

  // The log may be started again after stop(), whatever had made it fail. stop() may be called at
  // any time, and collect() then fails.
  Result<> start(bool move_verifies);
  Result<> collect(Spot start, uint64_t length, uint64_t* bitmap);
  void stop();
  // Has collect() fail with that literal until the next start(). Any thread may call it.
  void distrust(const char* reason) { guard_.distrust(reason); }

  // The adapter's migration is about to start, and no other can.
  void before_save();
  // It has saved the stopped VM.
  void after_stop();
  // This is due after before_save(), however the migration has ended, and before after_save().
  void make_last_sync();
  // The gate is shut. From now on nothing here takes QEMU's big lock,
  // so nothing can wait behind a command that the gate holds.
  void after_save() { saved_ = true; }
  // The gate is open again. If stop() has been called meanwhile, it takes effect now.
  void after_resume();

 private:
  Result<> look_for_other_writers();
  Result<> turn_on();
  Result<> find_bitmap();
  void sync_if_due(Spot start);
  bool read(uint64_t first_word, std::span<uint64_t> words) const;
  void take(Spot start, uint64_t length, std::span<uint64_t> words);
  void turn_off();
  void yield();
  void release();

  // QEMU's DirtyBitmapSnapshot. The bitmap follows it.
  struct Snapshot {
    uint64_t start, end;
  };

  Linker link_;
  // 7.2 has no second parameter and returns nothing, so the flag tells whether this has worked.
  void (*start_)(unsigned user, QemuError** error) = link_("memory_global_dirty_log_start");
  void (*stop_)(unsigned user) = link_("memory_global_dirty_log_stop");
  void (*sync_)(bool last) = link_("memory_global_dirty_log_sync");
  void (*await_tcg_vcpus_)() = link_("memory_global_after_dirty_log_sync");
  Snapshot* (*snapshot_and_clear_)(MemoryRegion*, uint64_t offset, uint64_t length,
                                   unsigned bitmap) =
      link_("physical_memory_snapshot_and_clear_dirty",
            "cpu_physical_memory_snapshot_and_clear_dirty");
  void (*free_)(void*) = link_("g_free");
  uint64_t (*offset_of_)(RamBlock*) = link_("qemu_ram_get_offset");
  int (*for_each_block_)(int (*)(RamBlock*, void* context),
                         void* context) = link_("qemu_ram_foreach_block");
  const void* ram_list_ = link_("ram_list");
  bool (*uses_dirty_ring_)() = link_("kvm_dirty_ring_enabled");
  const bool* uses_kvm_ = link_("kvm_allowed");
  const bool* uses_tcg_ = link_("tcg_allowed");

  const Exports& qemu_;
  Monitor& monitor_;
  const Ram& ram_;
  Blocker& blocker_;
  Devices devices_{ram_};
  LogGuard guard_;
  KvmSyncs kvm_syncs_{ram_};
  LogTrust trust_;
  std::vector<Spot> unmarked_;     // Blocks that count as written, once the VM has stopped.
  std::vector<uint64_t*> pieces_;  // Of QEMU's bitmap, which never move.
  std::function<bool()> is_wanted_;
  std::timed_mutex clearing_;  // Held while marks are taken. Nobody asks for the big lock under it.
  std::atomic<bool> has_yielded_ = false;
  bool wanted_ = false;
  bool on_ = false;
  bool saved_ = false;
  Spot last_start_;
  Instant next_sync_;
};

}  // namespace pageferry::qemu
