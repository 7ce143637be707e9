#include "vmm/library/ledger_notes.h"

#include <unistd.h>

#include <tuple>
#include <utility>

namespace pageferry::vmm {
namespace {

uint64_t read_word(int ledger, uint64_t offset) {
  uint64_t word = 0;
  return ::pread(ledger, &word, sizeof word, static_cast<off_t>(offset)) == sizeof word ? word : 0;
}

// Its page has been allocated, so this does not fail for want of memory.
void write_word(int ledger, uint64_t offset, uint64_t word) {
  std::ignore = ::pwrite(ledger, &word, sizeof word, static_cast<off_t>(offset));
}

}  // namespace

void LedgerNotes::follow(const Fd& ledger, bool is_sources) {
  ScopedLock lock(mutex_);
  ledger_ = ledger.get();
  is_sources_ = is_sources;
  has_resume_ = false;
}

void LedgerNotes::handle_resume() {
  ScopedLock lock(mutex_);
  has_resume_ = true;
}

void LedgerNotes::note(RunNote note) {
  ScopedLock lock(mutex_);
  if (has_resume_) write_word(ledger_, kRunNoteOffset, std::to_underlying(note));
}

void LedgerNotes::note_called_off() {
  ScopedLock lock(mutex_);
  if (is_sources_) write_word(ledger_, kCalledOffOffset, 1);
}

void LedgerNotes::note_shutdown(bool is_shut_down) {
  if (is_spent()) return;
  ScopedLock lock(mutex_);
  write_word(ledger_, kShutDownOffset, is_shut_down ? 1 : 0);
}

bool LedgerNotes::verifies() {
  ScopedLock lock(mutex_);
  return is_sources_ && read_word(ledger_, kVerifiesOffset) == 1;
}

void LedgerNotes::keep_state(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  uint64_t room = read_word(ledger_, kStateNoteOffset), word = state.size() + 1;
  if (room == 0 || read_word(ledger_, kUnmarkedStateOffset) == word) return;
  auto at = static_cast<off_t>(room + sizeof word);
  bool is_whole = ::pwrite(ledger_, state.data(), state.size(), at) == std::ssize(state);
  write_word(ledger_, kUnmarkedStateOffset, is_whole ? word : 0);
}

void LedgerNotes::note_state_is_marked() {
  ScopedLock lock(mutex_);
  uint64_t word = read_word(ledger_, kUnmarkedStateOffset);
  if (word == 0) return;
  write_word(ledger_, read_word(ledger_, kStateNoteOffset), word);
  write_word(ledger_, kUnmarkedStateOffset, 0);
}

void LedgerNotes::drop_state() {
  ScopedLock lock(mutex_);
  write_word(ledger_, kUnmarkedStateOffset, 0);
}

pageferry_move LedgerNotes::move() {
  ScopedLock lock(mutex_);
  const uint64_t attempt = has_resume_ ? read_word(ledger_, kAttemptOffset) : 0;
  return {
      .id = read_word(ledger_, kMoveOffset),
      .resuming_attempt = is_sources_ ? 0 : attempt,
      .attempt_that_never_ran = is_sources_ ? attempt : read_word(ledger_, kFormerAttemptOffset),
      .began_unix_ms = read_word(ledger_, kBeganOffset)};
}

bool LedgerNotes::is_spent() {
  ScopedLock lock(mutex_);
  return read_word(ledger_, kSpentOffset) == 1;
}

}  // namespace pageferry::vmm
