// The part of the adapter that `pageferry check` uses. It takes an empty machine through the steps
// of leaving a host, calls no agent, and ends QEMU with a TrialResult.

#include <unistd.h>

#include <charconv>

#include "vmm/qemu/hooks/safety.h"
#include "vmm/qemu/launch/launch.h"
#include "vmm/qemu/launch/trial_run.h"
#include "vmm/qemu/machine.h"

namespace pageferry::qemu {
namespace {

// Its last line says why, or which QEMU this is.
Result<TrialResult> try_machine(Fd socket, Gate& gate) {
  Monitor monitor = PF_TRY(Monitor::open(std::move(socket)));
  std::string version = PF_TRY(version_of(monitor)).name();
  auto* machine = new Machine(std::move(monitor), gate, /*managed=*/false);
  PF_TRY(machine->open());
  PF_TRY(machine->traits());
  DirtyLog& log = machine->dirty_log();
  log.set_trust(LogTrust::for_trial());
  Result<> logs = log.start(/*move_verifies=*/true);
  if (logs) logs = log.test_layout();
  const Result<> trusted = logs ? log.check_usable() : logs;
  PF_TRY(machine->resume());
  PF_TRY(machine->pause());
  say(trusted ? "QEMU " + version : trusted.error().message);
  if (trusted) return TrialResult::kMoves;
  return logs ? TrialResult::kMovesIfVerified : TrialResult::kMovesWithoutLog;
}

[[noreturn]] void end_with(const Result<TrialResult>& result) {
  if (!result) say(result.error().message);
  ::_exit(result ? std::to_underlying(*result) : EXIT_FAILURE);
}

[[gnu::constructor]] void start() {
  std::string orders = take_preload_variable(kTrialVariable);
  int monitor = -1;
  if (std::from_chars(orders.data(), orders.data() + orders.size(), monitor).ec != std::errc())
    return;
  auto* gate = new Gate;
  gate->commands().guard_others(false);
  gate->commands().ask_before_cont([] { return Result<>(); });  // It has no disk to fence.
  Result<> started = catching([&]() -> Result<> {
    PF_TRY(gate->install());
    return start_thread("pf-trial", [monitor, gate] {
      end_with(catching([&] { return try_machine(Fd(monitor), *gate); }));
    });
  });
  if (!started) end_with(std::unexpected(started.error()));
}

}  // namespace
}  // namespace pageferry::qemu
