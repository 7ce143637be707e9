#include "vmm/library/ledger_notes.h"

#include <unistd.h>

#include <tuple>

namespace pageferry::vmm {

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

// The agent has allocated the page, so this does not fail for want of memory.
void LedgerNotes::note(RunNote note) {
  ScopedLock lock(mutex_);
  if (has_resume_) std::ignore = ::pwrite(ledger_, &note, sizeof note, kRunNoteOffset);
}

void LedgerNotes::note_called_off() {
  ScopedLock lock(mutex_);
  uint64_t one = 1;
  if (is_sources_) std::ignore = ::pwrite(ledger_, &one, sizeof one, kCalledOffOffset);
}

void LedgerNotes::note_shutdown(bool is_shut_down) {
  if (is_spent()) return;
  ScopedLock lock(mutex_);
  uint64_t word = is_shut_down ? 1 : 0;
  if (is_sources_) std::ignore = ::pwrite(ledger_, &word, sizeof word, kShutDownOffset);
}

void LedgerNotes::keep_state(std::span<const std::byte> state) {
  ScopedLock lock(mutex_);
  uint64_t room = 0, word = state.size() + 1;
  if (::pread(ledger_, &room, sizeof room, kStateNoteOffset) != sizeof room || room == 0) return;
  auto at = static_cast<off_t>(room);
  if (::pwrite(ledger_, state.data(), state.size(), at + off_t{sizeof word}) == std::ssize(state))
    std::ignore = ::pwrite(ledger_, &word, sizeof word, at);
}

bool LedgerNotes::is_spent() {
  ScopedLock lock(mutex_);
  uint64_t word = 0;
  return ::pread(ledger_, &word, sizeof word, kSpentOffset) == sizeof word && word == 1;
}

}  // namespace pageferry::vmm
