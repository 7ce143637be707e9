# A `stop` during the switchover was undone

**Fixed.** Cost: `stop` is refused for the length of the blackout, at a source that has handed over, and at a destination that waits.

Found by the audit.

**How it showed.** Both QEMUs confirmed a `stop`, and the VM then ran.

**Cause.** Whether to run the VM is settled when its state is saved, and a `stop` of a VM that stands still calls no hook.

**Fix.** The command is refused while the move has the VM standing, with "pageferry is moving this VM". It cannot be obeyed: the source's state has left, and the destination may never get the VM.
A `stop` that comes behind a held `cont` finds the VM running, and is obeyed, since the adapter's own `cont` then does nothing. Under libvirt nothing changes, as libvirt decides when a domain runs.

**Tests.** `test_a_stop_that_the_move_would_undo_is_refused`, `test_a_stop_behind_a_held_cont_holds`.
