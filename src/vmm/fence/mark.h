#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "vmm/fence/image_time.h"

namespace pageferry::fence {

// Which copy of a VM a VMM holds. A source knows both numbers once it has saved the VM. A
// destination begins with only the digest, and the id of the move.
struct Copy {
  uint64_t number = 0;  // From Mark::draw_number().
  uint64_t digest = 0;  // Of the saved state, and then odd. Or else one of these:

  // The disks as they stand, which a boot has read. All boots that wait share one such entry.
  static constexpr uint64_t kOpenedDisks = 2;
  // While this is fresh, it stands in for the lock of a VMM that is taking one of its own.
  static constexpr uint64_t kLentLock = 4;
  // In the lowest bits, of an entry that is no copy: see Mark::note_below().
  static constexpr uint64_t kBelow = 6;
  // No copy either: see Mark::note_stopped().
  static constexpr uint64_t kStopped = 8;
  // In the lowest four bits of a larger digest: see Mark::note_image_time().
  static constexpr uint64_t kImageTime = 8;
  // In the lowest four bits: see Mark::note_time_of_save().
  static constexpr uint64_t kTimeOfSave = 10;
  // In the lowest four bits: see Mark::note_time_of_entry().
  static constexpr uint64_t kTimeOfEntry = 12;
  // No copy either: see Mark::note_left().
  static constexpr uint64_t kLeft = 16;

  explicit operator bool() const { return number != 0 || digest != 0; }
  bool operator==(const Copy&) const = default;
};

// What has been seen of a lock on a whole image while a VMM of the VM had that.
struct WholeLock {
  bool is_used = false;
  bool is_the_vmms = false;  // And not that of a process which serves the disk.
};

// What shared storage holds for the fence: the latest copies, and whether another has run since
// each. These are its bytes on storage, which every release has to read. `vm` tells apart the VMs
// that share a disk, and is never 0.
class Mark {
 public:
  struct Entry {
    Copy copy;
    uint32_t vm = 0;
    uint32_t is_stale = 0;

    WholeLock whole_lock() const;
    // Whether its number was drawn for that move or attempt.
    bool is_of(uint64_t id) const;
    bool operator==(const Entry&) const = default;
  };

  // Bytes that are no mark give an empty one.
  static Mark parse(std::span<const std::byte> bytes);
  // Whether a file with just these bytes has a mark, the start of one, or room for one.
  static bool may_replace(std::span<const std::byte> bytes);
  // Of two versions of a mark, the later one, with what the other knows of its entries.
  static Mark merge(Mark one, Mark other);
  std::span<const std::byte> bytes() const { return std::as_bytes(std::span(this, 1)); }

  // Each returns null if there is none.
  const Entry* find(uint32_t vm, Copy copy) const;
  const Entry* find_fresh(uint32_t vm, uint64_t digest) const;
  const Entry* latest(uint32_t vm) const;
  // It passes over an equal state that is known to be another move's. `move` is 0 if it is unknown.
  const Entry* find_saved(uint32_t vm, uint64_t digest, uint64_t move) const;
  // A state that has been saved, and that no VMM has resumed since.
  const Entry* find_pause(uint32_t vm) const;
  // Only a mark that is full drops entries.
  bool is_full() const { return entries_.back().vm != 0; }
  // Whether the VM's latest entry was added after `earlier` was read.
  bool has_gained(uint32_t vm, const Mark& earlier) const;

  // The same for a copy's entry, or the latest of those has become stale: a run under 17adea34 adds
  // none.
  bool shows_run_since(uint32_t vm, const Mark& earlier) const;
  // Whether note_time_of_save() has been told of a later time.
  bool shows_save_since(uint32_t vm, uint64_t unix_ms) const;
  // Whether a VMM has kept this mark for the VM in that move, which began at that time, or later.
  // With no move, any counts. A time of 0 is unknown. False if the VM has left the image since.
  bool was_kept_since(uint32_t vm, std::optional<uint64_t> move, uint64_t unix_ms) const;
  // Stands for the time that note_time_of_entry() was last told. It is 0 if there is none.
  uint32_t entry_stamp(uint32_t vm) const;
  // Whether note_left() still holds.
  bool was_left(uint32_t vm) const;
  // Whether no run has been noted since that copy's entry but one of this attempt.
  bool is_followed_only_by(uint32_t vm, uint64_t number, uint64_t attempt) const;
  // What is left without the entries that tell of no run or pause.
  Mark only_copies() const;

  // It rises with each copy of the VM that is added.
  uint32_t count_copies(uint32_t vm) const;
  // What note_below() was last told, if that was of this state.
  std::optional<uint32_t> find_below(uint32_t vm, uint64_t digest) const;
  // The same for note_image_time().
  std::optional<ImageTime> find_image_time(uint32_t vm, uint64_t digest) const;

  // For an entry that is about to be added. The id of a move or an attempt takes the place of
  // `random`, unless it is 0.
  uint64_t draw_number(uint32_t random, WholeLock whole_lock, uint64_t id = 0) const;
  // Adds a stream of the VMM's own. A full mark drops old ones that went to no file first.
  void note_stream(uint32_t vm, uint64_t digest, WholeLock whole_lock, bool is_to_file);
  // Adds the copy, or gives one that is there its digest.
  void note(uint32_t vm, Copy copy);
  // Adds the VM's one entry for Copy::kLentLock, or makes it fresh again.
  void note_loan(uint32_t vm);
  // The VM has come to a VMM that keeps this mark, and has not run there. It makes nothing stale.
  void note_stopped(uint32_t vm);
  // The VM has gone on without this image. This holds until the VM's next copy or note_stopped().
  void note_left(uint32_t vm);
  // The sum of count_copies() over the backing images, as the state with that digest was saved.
  void note_below(uint32_t vm, uint64_t digest, uint32_t copies);
  // When this image had last changed as the state with that digest was saved. Nobody may write it
  // until that state is resumed.
  void note_image_time(uint32_t vm, uint64_t digest, ImageTime time);
  // A mark that is full forgets states, so it keeps when the latest was saved.
  void note_time_of_save(uint32_t vm, uint64_t unix_ms);
  // A VMM has begun to keep this mark for the VM at that time.
  void note_time_of_entry(uint32_t vm, uint64_t unix_ms);
  // `number` is that of the one copy of the VM to be spared, or 0.
  void make_stale_but(uint32_t vm, uint64_t number);

  bool operator==(const Mark&) const = default;

 private:
  static constexpr size_t kEntries = 32;
  // A VM's entries beyond the latest so many of each kind are its surplus.
  static constexpr ptrdiff_t kPastEntriesKept = 2;
  static constexpr ptrdiff_t kLiveEntriesKept = 8;
  static constexpr ptrdiff_t kPastMovesKept = 8;

  // A full mark drops entries in this order.
  enum class Need : int8_t { kNone, kOldMove, kSurplus, kAnothersTime, kOfAnotherVm, kOfTheWriter };

  size_t index_of(uint32_t vm, Copy copy) const;
  void note_time(uint32_t vm, uint64_t kind, uint64_t unix_ms);
  bool is_past(const Entry& entry) const;
  Need need_of(const Entry& entry, uint32_t writer) const;
  size_t least_needed(uint32_t writer) const;
  // Replaces `earlier`, unless that is the end of the entries.
  void note_fact(uint32_t vm, const Entry* earlier, uint64_t digest);
  uint32_t last_serial() const;

  std::array<char, 8> format_ = {'P', 'F', 'F', 'E', 'N', 'C', 'E', '1'};
  std::array<Entry, kEntries> entries_{};  // The latest first.
};

}  // namespace pageferry::fence
