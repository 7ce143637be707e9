# One failed call of the userfaultfd was never repeated

**Fixed.** Cost: while the kernel declines to map a page, that VM's thread for faults rests for 1 ms after each try. While it declines to stop trapping, the move stays open, and the source keeps its copy.

Found by the audit. A thread stood still until the end of the move after one `UFFDIO_CONTINUE` had failed, which the kernel does by itself if a page table goes at that moment.
If that thread was the `resume` callback, the VM ran nowhere. After one failed `UFFDIO_UNREGISTER` both hosts said `completed`, and each vCPU froze at its next unmapped page.

**Cause.** A failed mapping woke nobody, and counted as served. The thread for faults was stopped *before* trapping was, and a failure to stop that was only logged.

**Fix.** Whoever waits for pages that could not be mapped is woken, and faults again. Faults are served until trapping has stopped, also by a restarted agent, and that step is
repeated until it works or the VMM has gone. A failure that lasts is named in the status.

**Test.** [test_failed_placing.py](../../../tests/transfer/test_failed_placing.py): one case injects nothing, and the others fail a call once, or for as long as the test likes. All but the controls fail without the fix.
