# A VMM that was killed in precopy "ran on at the source"

**Fixed.** Cost: one more system call wherever an agent asks whether its VMM lives, such as once at the handover.

Found by an independent tester of the data path.

**How it showed.** The source's VMM was killed in precopy. Both hosts said `failed`, the watch said that the VM runs on, and `drain` exited with 0. A cancel just after the kill was accepted too.

**Cause.** The agent asked only the pidfd, which becomes readable when all of the VM has been unmapped. The scan of the page tables fails well before that.

**Fix.** Every decision of a migration asks through `SessionVm::has_exited()`, which now also asks the VMM's pagemap. That file is empty once the address space has gone, and until then refuses a read of one byte.

| option | why not |
| --- | --- |
| Take the scan's `ESRCH` for a death | It misses the cancel, and any VM with a dirty log |
| Read a whole entry of the pagemap | That takes the lock of the VMM's address space, which a VMM can hold |
| `PF_EXITING` in `/proc/PID/stat` | It tells of one thread, and the agent may not see that pid |

**Tests.** [test_dying_vmm.py](../../../tests/handover/test_dying_vmm.py). It holds the gap open by tracing a thread of the VMM, whose exit is then not reported until the test has waited for it.
