#pragma once

#include <optional>

#include "vmm/fence/mark.h"

namespace pageferry::fence {

// What an agent has told of a VMM's latest move, as pageferry_move has it. Each is 0 if unknown.
struct Move {
  uint64_t id = 0;
  uint64_t resuming_attempt = 0;
  uint64_t attempt_that_never_ran = 0;
  uint64_t began_unix_ms = 0;
};

// Follows the entry that stands for a VMM's copy in one mark. The copy has one from before its
// guest runs, so a stop needs no write, and any later run elsewhere makes it stale.
class OwnEntry {
 public:
  explicit OwnEntry(uint32_t vm, WholeLock whole_lock = {}) : vm_(vm), whole_lock_(whole_lock) {}

  // A destination also learns this from the entry of its source.
  WholeLock whole_lock() const { return whole_lock_; }

  // The copy is that saved state, which other VMMs may hold too.
  void set_digest(uint64_t digest) { copy_.digest = digest; }
  uint64_t digest() const { return copy_.digest; }

  void set_move(const Move& move) { move_ = move; }

  // Call it with every mark that is read or written. Returns whether that shows a later run: it
  // says so, or later entries have pushed this one out. So a mark that is old, missing or was
  // copied with an image shows none.
  bool follow(const Mark& mark);
  // Whether all that calls the copy stale is a destination's note of a run that never began.
  bool is_cleared_by(const Mark& mark) const;
  bool is_in(const Mark& mark) const { return find_in(mark) != nullptr; }
  // Whether another copy could start, unless a run of this one is noted.
  bool has_rival(const Mark& mark) const;

  // Each changes a mark that follow() has just seen. Writing it may fail, or only seem to.
  void note_opening(Mark& mark);
  void note_pause(Mark& mark);
  void note_save(Mark& mark, uint64_t digest);
  void note_run(Mark& mark);
  // Gives the copy a new entry if the mark has dropped its last. Call it after any other change, or
  // follow() would take this VMM's own entries for a later run.
  void replace_if_dropped(Mark& mark);

 private:
  const Mark::Entry* find_in(const Mark& mark) const;
  uint64_t draw_number(const Mark& mark, uint64_t id) const;
  void add(Mark& mark, uint64_t digest, uint64_t id = 0);

  uint32_t vm_;
  WholeLock whole_lock_;
  Copy copy_;
  Move move_;
  uint64_t drawn_ = 0;  // It becomes the copy's number once a mark has it.
  std::optional<Mark> first_named_in_;
};

}  // namespace pageferry::fence
