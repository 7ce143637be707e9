# A failed `mprotect` ended the agent, and a failed `madvise` a VMM that was lent pages

**Fixed.** Cost: an agent can write to a waiting VMM's empty memory from its attach, and not only from when a move claims it.

Known by reading, and shown with injected errors. A VMM's own seccomp filter could cause the second. No real cause of the first is known.

**Cause.** Both results were checked as if only our own mistake could make the call fail.

**Fix.** The agent no longer makes a waiting VMM's mapping read-only, so it never has to make one writable again.
The library tries the `madvise` before it agrees to lending. If it fails later, no more pages are taken back until it works, and the VM runs on lent pages meanwhile.

**Not changed.** A memory error in a ledger's bitmaps [still costs the agent a restart](../transfer/a-poisoned-page-killed-every-agent.md), since it may be halfway through a step.

**A wrong turn.** The library that acts out a poisoned page found an arriving VM's mapping by that `mprotect`. Going by `MADV_DONTDUMP` instead, it also poisoned the agent's stand-in for the broken mapping, and the agent never stopped.

**Tests.** `test_a_vm_arrives_though_the_kernel_would_make_no_mapping_writable`, `TakeBackTest.IsRefusedIfLentPagesCannotBeFreed` and `.GoesOnLendingWhileLentPagesCannotBeFreed`.
