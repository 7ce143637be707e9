# `abandon` is accepted while the other host's agent only restarts

**Fixed.** Cost: it waits for 5 s of silence, or `migration.peer_timeout` if that is less.

Found by an independent tester of the operator's commands. 50 ms into a restart of the peer's agent, `abandon --yes` lost a VM in postcopy, at either host.

**Cause.** It asked only whether a lane was up. `take-over` and `take-back` had a least silence.

**Fix.** Both sides ask for the same silence as `take-back`.

**Test.** `test_a_vm_is_not_abandoned_for_a_moments_silence`.
