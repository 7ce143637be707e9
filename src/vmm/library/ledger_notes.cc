#include "vmm/library/ledger_notes.h"

#include <unistd.h>

#include <tuple>

namespace pageferry::vmm {

void LedgerNotes::follow(const Fd& ledger) {
  ScopedLock lock(mutex_);
  ledger_ = ledger.get();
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

bool LedgerNotes::is_spent() {
  ScopedLock lock(mutex_);
  uint64_t word = 0;
  return ::pread(ledger_, &word, sizeof word, kSpentOffset) == sizeof word && word == 1;
}

}  // namespace pageferry::vmm
