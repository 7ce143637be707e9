# A VM that had been resumed was called `STILL PAUSED`, and could not be moved

**Fixed.** Cost: a word of the ledger, and a descriptor for each VM that was left paused. After a restart, answers wait for that VM's VMM to attach, as for one whose move is open.

Found by an independent tester, in [the cure for a failed resume](failed-resume-at-the-source.md).

**How it showed.** A VM was left paused, and a `cancel` resumed it. If the VMM took over 3 s for that, or the agent then restarted on an empty or old disk, `status` said `STILL PAUSED` of the running VM, and `migrate` was refused. The same followed QEMU's own `cont`.

**Cause.** The agent noted the resume only if the answer came while it waited, and only on the disk.

**Fix.** The library notes it in the ledger, whether or not an agent hears, and the adapter does so for a `cont`. The agent writes the note for an older library. It keeps the ledgers of such VMs, and brings its history up to date from them before it answers.

**Not chosen.** To note only a late answer would miss a resume during which the agent is restarted.

**Tests.** `test_a_vm_that_a_cancel_has_resumed_is_not_called_paused`, `test_a_vm_that_a_cancel_has_resumed_is_not_called_paused_after_a_restart`, and the first three of tests/reporting/test_stopped_vms.py.
