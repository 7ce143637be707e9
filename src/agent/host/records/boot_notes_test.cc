#include "agent/host/records/boot_notes.h"

#include <gtest/gtest.h>

namespace pageferry {
namespace {

TEST(BootNotes, ANoteThatFailsIsTriedUntilItIsWritten) {
  const std::atomic<bool> is_stopping = false;
  BootNotes notes(is_stopping);
  std::atomic<int> tries = 0;
  notes.write("db", [&] { return ++tries < 3 ? fail("too many open files") : Result<>(); });
  notes.await_retries();
  EXPECT_EQ(tries, 3);
}

TEST(BootNotes, AnAgentThatStopsGivesANoteUp) {
  const std::atomic<bool> is_stopping = true;
  BootNotes notes(is_stopping);
  std::atomic<int> tries = 0;
  notes.write("db", [&]() -> Result<> { return fail("try {}", ++tries); });
  notes.await_retries();
  EXPECT_EQ(tries, 1);
}

}  // namespace
}  // namespace pageferry
