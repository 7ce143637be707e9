// What each vCPU does: it loads a database of its own, and then obeys the harness.

#include "bank.h"
#include "board.h"

static uint64_t tick(void) { return arena()->ticks = __builtin_ia32_rdtsc(); }

static void record(uint64_t began, uint64_t ended) {
  uint64_t index = (ended - control()->start_ticks) / control()->window_ticks;
  if (index >= WINDOWS) return;
  volatile struct Window* window = &arena()->windows[index];
  ++window->count;
  if (ended - began > window->slowest_ticks) window->slowest_ticks = ended - began;
}

// A transaction is timed from when it was due, so no stall can fall between two. A vCPU that has
// been held up does not make up for it.
static void run(struct Bank* bank) {
  for (uint64_t due = tick(); control()->command == kRun;) {
    while (arena()->ticks < due) tick();
    bank_transact(bank);
    uint64_t ended = tick();
    record(due, ended);
    due += control()->interval_ticks;
    if (due < ended) due = ended;
    arena()->obeyed = kRun;
  }
}

_Noreturn void vcpu_main(uint64_t index) {
  static int initialized;
  if (index == 0) {
    bank_initialize();
    __atomic_store_n(&initialized, 1, __ATOMIC_RELEASE);
  }
  while (!__atomic_load_n(&initialized, __ATOMIC_ACQUIRE)) __builtin_ia32_pause();

  struct Bank* bank = bank_open(index);
  for (;; tick()) {
    uint64_t command = control()->command;
    if (command == arena()->obeyed) continue;
    if (command == kRun) run(bank);
    if (command == kCheck) bank_check(bank);
    arena()->obeyed = command;
  }
}
