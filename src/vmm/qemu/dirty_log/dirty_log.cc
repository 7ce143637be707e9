#include "vmm/qemu/dirty_log/dirty_log.h"

#include <pthread.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/layout.h"
#include "os/wait.h"
#include "vmm/qemu/hooks/mappings.h"

namespace pageferry::qemu {
namespace {

// QEMU has three users of its log, each with a flag. The end of any migration clears one, and
// calc-dirty-rate another. This one is set-vcpu-dirty-limit's, which needs KVM's dirty ring, and
// with that we keep no log. So nothing else can turn our log off.
constexpr unsigned kOurFlag = 1 << 2;

// QEMU has a bitmap for displays, one for TCG's code, and one for migration.
constexpr unsigned kDisplayBitmap = 0;
constexpr unsigned kMigrationBitmap = 2;

constexpr uint64_t kBytesPerWord = 64 * kBlockBytes;
constexpr uint64_t kWordsPerPiece = 8 * kGiB / kBytesPerWord;

// A sync holds QEMU's big lock, for longer the larger the VM. Within a pass, the next one waits
// this many times as long as the last one took.
constexpr int kSyncSpacing = 20;

// Marks are taken within milliseconds, unless that very thread is stalled.
constexpr Duration kPatienceForMarks = 1s;

// The start of QEMU's RAMList.
struct RamList {
  struct Bitmap {
    void* rcu[2];
    uint64_t* first_piece;  // The others follow.
  };

  pthread_mutex_t mutex;
  bool mutex_is_initialized;
  RamBlock* last_used;
  RamBlock* first_block;
  const Bitmap* bitmaps[3];
};

}  // namespace

Result<> DirtyLog::install() {
  static DirtyLog* installed = nullptr;  // QEMU gives a command no context.
  installed = this;
  return call_before_copies([] { installed->yield(); });
}

void DirtyLog::yield_unless(std::function<bool()> is_wanted) {
  BigLock lock(qemu_);
  is_wanted_ = std::move(is_wanted);
}

Result<> DirtyLog::check_usable(bool move_verifies) {
  PF_TRY(trust_.check(move_verifies));
  PF_TRY(link_.check());
  if (*uses_kvm_ && uses_dirty_ring_())
    return fail("KVM's dirty ring can overflow, and then misses writes");
  BigLock lock(qemu_);
  return devices_.check_all_known();
}

Result<> DirtyLog::start(bool move_verifies) {
  if (saved_) return fail("the VM has been saved already");
  PF_TRY(check_usable(move_verifies));
  if (Result<> turned_on = turn_on(); !turned_on) {
    stop();
    return turned_on;
  }
  wanted_ = true;
  next_sync_ = {};
  return {};
}

// What this cannot see, or what is mapped later, is left to the agent's audit.
Result<> DirtyLog::look_for_other_writers() {
  std::vector<MapsEntry> ours;
  for (const pageferry_region& region : ram_.regions()) {
    struct stat file{};
    if (::fstat(region.fd, &file) != 0) return fail_errno("examining a memory backend's file");
    ours.push_back(
        {.bytes = region.length, .offset = region.offset, .file = {file.st_dev, file.st_ino}});
  }
  Result<> alone = check_no_other_writers(ours);
  // A backend logs its writes for QEMU.
  if (alone || !PF_TRY(has_vhost_user(monitor_))) return alone;
  return check_no_other_writers(std::move(ours), socket_peers());
}

Result<> DirtyLog::turn_on() {
  PF_TRY(look_for_other_writers());
  {
    BigLock lock(qemu_);
    if (is_wanted_ && !is_wanted_()) return fail("the move has been called off");
    PF_TRY(find_bitmap());
    PF_TRY(blocker_.raise(Blocker::kDirtyLog));
    on_ = true;
    has_yielded_ = false;
    start_(kOurFlag, nullptr);
    if ((*qemu_.global_dirty_tracking & kOurFlag) == 0) return fail("a device cannot log writes");
    PF_TRY(guard_.start());
  }
  // `loadvm` lets go of the big lock between its reset, which the guard may just have missed, and
  // its writes, which leave no mark. QEMU answers no command until it has finished.
  PF_TRY(monitor_.execute("query-status"));
  return {};
}

// A device writes either by a copy, or through a mapping that it then gives back.
Result<> DirtyLog::test_layout() {
  Linker link;
  void* space = link("address_space_memory");
  int (*copy)(void* space, uint64_t address, uint64_t attributes, void* data, uint64_t length,
              bool writes) = link("address_space_rw");
  void* (*map)(void* space, uint64_t address, uint64_t* length, bool writes, uint64_t attributes) =
      link("address_space_map");
  void (*unmap)(void* space, void* data, uint64_t length, bool writes, uint64_t written) =
      link("address_space_unmap");
  PF_TRY(link.check());

  using Words = std::array<uint64_t, 8>;
  constexpr Spot kStart{0, 8 * kMiB};
  constexpr Words kMarked{0, 0, 0, 1 << 5, 0, 0, 1 << 9};
  auto in_place = [&] {
    Words words{};
    read((offset_of_(ram_.blocks()[0].block) + kStart.offset) / kBytesPerWord, words);
    return words;
  };
  auto taken = [&] {
    Words words{};
    take(kStart, words.size() * kBytesPerWord, words);
    return words;
  };
  auto write_and_sync = [&] {
    BigLock lock(qemu_);
    char byte = 1;
    uint64_t length = 1;
    copy(space, kStart.offset + 3 * kBytesPerWord + 5 * kBlockBytes, 0, &byte, length, true);
    if (void* data =
            map(space, kStart.offset + 6 * kBytesPerWord + 9 * kBlockBytes, &length, true, 0))
      unmap(space, data, length, true, length);
    sync_(false);
  };
  write_and_sync();  // KVM's log may begin with every bit set.
  taken();
  write_and_sync();
  if (in_place() != kMarked || taken() != kMarked || in_place() != Words{})
    return fail("this QEMU's dirty bitmap has an unknown layout");
  return guard_.check();
}

// QEMU exports no way to read its bitmap but to clear it and protect the memory again, which takes
// several times as long. So the bitmap is read where it lies.
Result<> DirtyLog::find_bitmap() {
  RamBlock* first = nullptr;
  for_each_block_(
      [](RamBlock* block, void* found) {
        *static_cast<RamBlock**>(found) = block;
        return 1;
      },
      static_cast<void*>(&first));
  const auto* list = static_cast<const RamList*>(ram_list_);
  if (list->first_block != first) return fail("this QEMU's list of RAM has an unknown layout");

  uint64_t end = 0;
  for (size_t i = 0; i < ram_.blocks().size(); ++i) {
    end = std::max(end, offset_of_(ram_.blocks()[i].block) + ram_.regions()[i].length);
  }
  uint64_t* const* pieces = &list->bitmaps[kMigrationBitmap]->first_piece;
  pieces_.assign(pieces, pieces + divide_up(end, kWordsPerPiece * kBytesPerWord));
  return {};
}

Result<> DirtyLog::collect(Spot start, uint64_t length, uint64_t* bitmap) {
  if (!wanted_) return fail("the move has been called off");
  if (!saved_) sync_if_due(start);
  // QEMU starts each block at a word of the bitmap.
  uint64_t address = offset_of_(ram_.blocks()[start.region].block) + start.offset;
  std::span words(bitmap, divide_up(length, kBytesPerWord));
  if (read(address / kBytesPerWord, words) && !saved_) take(start, length, words);
  for (Spot block : unmarked_) {
    uint64_t offset = block.offset - start.offset;
    if (block.region != start.region || offset >= length) continue;
    words[offset / kBytesPerWord] |= 1ULL << offset % kBytesPerWord / kBlockBytes;
  }
  if (uint64_t rest = length % kBytesPerWord / kBlockBytes) words.back() &= (1ULL << rest) - 1;
  if (has_yielded_) return fail("the move has been called off");
  return guard_.check();
}

void DirtyLog::sync_if_due(Spot start) {
  bool new_pass = start <= std::exchange(last_start_, start);
  if (!new_pass && now() < next_sync_) return;
  BigLock lock(qemu_);
  Instant began = now();
  sync_(false);
  next_sync_ = now() + (now() - began) * kSyncSpacing;
}

// Returns whether any block is dirty.
bool DirtyLog::read(uint64_t first_word, std::span<uint64_t> words) const {
  bool any = false;
  for (uint64_t i = 0; i < words.size(); ++i) {
    uint64_t index = first_word + i;
    std::atomic_ref word(pieces_[index / kWordsPerPiece][index % kWordsPerPiece]);
    if (uint64_t bits = word.load(std::memory_order_relaxed)) {
      words[i] = bits;
      any = true;
    }
  }
  return any;
}

// Clears the range's marks, and has KVM or TCG trap the next write to each marked block. As in
// QEMU's own migration, that takes no big lock, so the guest's devices are not held up.
void DirtyLog::take(Spot start, uint64_t length, std::span<uint64_t> words) {
  register_with_rcu(qemu_);
  auto clear = [&](unsigned bitmap) {
    MemoryRegion* region = ram_.blocks()[start.region].region;
    return std::unique_ptr<Snapshot, decltype(free_)>(
        snapshot_and_clear_(region, start.offset, length, bitmap), free_);
  };
  std::unique_lock clearing(clearing_);
  if (has_yielded_) return;  // The marks are another's now.
  auto snapshot = clear(kMigrationBitmap);
  clearing.unlock();
  std::copy_n(reinterpret_cast<const uint64_t*>(snapshot.get() + 1), words.size(), words.begin());
  if (!*uses_tcg_) return;

  // TCG marks a block and then stores, so such stores must land before the block is copied. A vCPU
  // that saw the mark may also have dropped its trap after we set it. Clearing a bitmap that is not
  // used for RAM sets the traps again.
  BigLock lock(qemu_);
  await_tcg_vcpus_();
  clear(kDisplayBitmap);
  await_tcg_vcpus_();
}

void DirtyLog::stop() {
  wanted_ = false;
  if (on_ && !saved_) turn_off();
}

// QEMU's migration would fetch all of KVM's log three times, and has no use for it.
void DirtyLog::before_save() {
  guard_.expect_own_migration(true);
  if (!on_) return;
  BigLock lock(qemu_);
  kvm_syncs_.hold(guard_.listener());
}

void DirtyLog::make_last_sync() {
  BigLock lock(qemu_);
  if (kvm_syncs_.release()) sync_(false);
}

void DirtyLog::after_stop() {
  if (!on_) return;
  BigLock lock(qemu_);
  unmarked_ = devices_.unmarked_blocks();
}

void DirtyLog::after_resume() {
  unmarked_.clear();
  guard_.expect_own_migration(false);
  saved_ = false;
  if (!wanted_) stop();
}

void DirtyLog::turn_off() {
  BigLock lock(qemu_);
  on_ = false;
  guard_.stop();
  release();
}

// This runs on QEMU's main thread, with the big lock. The rest is left to stop().
void DirtyLog::yield() {
  if (!on_ || has_yielded_ || guard_.expects_own_migration() || !is_wanted_ || is_wanted_()) return;
  std::unique_lock clearing(clearing_, kPatienceForMarks);
  if (!clearing) return;
  has_yielded_ = true;
  release();
}

void DirtyLog::release() {
  // QEMU aborts if a flag is cleared that it could not set.
  if ((*qemu_.global_dirty_tracking & kOurFlag) != 0) stop_(kOurFlag);
  blocker_.lower(Blocker::kDirtyLog);
}

}  // namespace pageferry::qemu
