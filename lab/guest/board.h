#pragma once

#include "guest/checker.h"
#include "guest/dirty_log.h"
#include "guest/fault_timer.h"
#include "guest/gate.h"
#include "guest/memory.h"
#include "guest/throttle.h"
#include "guest/throttle_meter.h"
#include "guest/truth.h"
#include "guest/workload.h"
#include "os/wait.h"

namespace pageferry::guest {

// The parts of a machine that all of its vCPUs share.
struct Board {
  Board(Workload workload_in, Memory memory_in, Truth truth_in, FaultTimer::PageIsHere page_is_here)
      : workload(std::move(workload_in)),
        memory(std::move(memory_in)),
        truth(std::move(truth_in)),
        checker(workload, memory, truth),
        dirty_log(memory, workload.dirty_log, workload.trap, workload.log_starts_empty),
        throttle(workload.vcpus()),
        throttle_meter(workload.vcpus()),
        fault_timer(memory, std::move(page_is_here)),
        gate(workload.vcpus()) {}

  // The VM's own clock, which carries on when it moves to a machine that booted at another time.
  Instant clock() const { return now() + clock_offset; }
  Timeline& timeline() const { return truth.ledger().timeline; }

  const Workload workload;
  const Memory memory;
  Truth truth;
  Checker checker;
  DirtyLog dirty_log;
  Throttle throttle;
  ThrottleMeter throttle_meter;
  FaultTimer fault_timer;
  Gate gate;
  Duration clock_offset{};
};

}  // namespace pageferry::guest
