# A VM that a cancel has resumed is called `STILL PAUSED`, and cannot be moved

**Open.** An independent tester found it, in [the cure for a failed resume](bug-failed-resume-at-the-source.md). No fix has been tried.

**How it shows.** A VM was left paused, and a `cancel` resumes it. If the VMM takes over 3 s for that, or the agent later restarts on an empty or old disk, `status` says `STILL PAUSED` of the running VM. A watch exits with 17, and `migrate` is refused. Another `cancel` clears it.

**Cause.** `Agent::resume_again()` notes the resume only if the answer comes while it waits, and only on the disk. The ledger goes on saying that the resume was given up.

**Tests.** `test_a_vm_that_a_cancel_has_resumed_is_not_called_paused` and `test_a_vm_that_a_cancel_has_resumed_is_not_called_paused_after_a_restart` are expected failures, beside their controls.
