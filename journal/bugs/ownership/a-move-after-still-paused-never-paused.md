# After `STILL PAUSED`, the next move never paused the VM

**Fixed.** Cost: `pageferry_will_run()` can now wait for the fence's storage, and never returns for a stale copy.

Found by an independent test, on a VMM that links libpageferry and uses its fence. QEMU keeps its own fence, and was not affected.
The destination and the fence's storage failed in the pause, so the move ended `STILL PAUSED`. Later the VMM's user started the VM.
The next move called neither `pause` nor `save`, and sent the first move's state over later memory. Both copies wrote the disk, and the source said `completed`.

**Cause.** `Steps` answers a repeated pause from the state that it has saved, and dropped that only once the fence had let a resume pass.
The fence did not stop the second copy either. `pageferry_will_run()` marked a run only for a fence that was taken, so the guest ran without a lock.

**Fix.** Every order to resume drops the saved state, whatever comes of it. A new ledger is refused until there has been such an order, so no move can get another's state.
`VmFence` remembers that a take has failed, or that it has paused the VM as overtaken. `pageferry_will_run()` then takes the fence before it returns.
For a VMM that only calls `pageferry_note_running()`, which may not wait, the next renewal or pause takes it, and a stale copy is paused again.

**Not done.** `pageferry_note_running(1)` does not make `Steps` count the VM as running. That note can come just after a pause has stopped the VM, and the resume would then be skipped.
Nor does `pageferry_will_run()` take every fence that is stopped: an incoming VMM may call it for a reset, and would make its source stale.

**Test.** `StillPausedTest` in [source_test.cc](../../../src/vmm/library/source_test.cc).
