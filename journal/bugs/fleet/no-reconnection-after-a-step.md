# A daemon did not connect again after its clock was set back

**Fixed.** Cost: the agent and the planner have their own copy of one class of Abseil's, whose signals each make a system call. The lanes do not use it.

Known from earlier records. Shown with a library that steps one process's wall clock back by an hour while no planner listens: the agent had not reported two minutes after they were back.

**Cause.** gRPC 1.51 keeps its timers by the monotonic clock, but Debian 12's Abseil has their threads sleep until a time of the wall clock.

**Fix.** The daemons [define `absl::CondVar`](../../../src/daemon/steady_grpc_waits.cc), with waits that are relative.

**Failed attempt.** Replacing gRPC's `gpr_cv_*` did not help. A second thread times reconnections, and calls Abseil directly.

**What was weighed.** Replacing `syscall` would catch both, but signal handlers and a clone with a small stack call it too. A new channel for each try would leave calls without deadlines.

**Test.** `test_an_agent_finds_the_next_planner_after_its_clock_was_set_back`.
