# A volume that 30 other VMs have used strands the next one in its move

**Fixed.** No cost.

An image had been writable in 30 VMs of other names, one after another. The next VM's move ended `STILL PAUSED`, and `cont` said "this copy is stale", though nothing had run elsewhere. With 29 the move worked.

**Cause.** A full mark dropped an entry of the VM that had the most, so that a busy VM would crowd out no other. But a VM that has gone keeps its last entry for ever. The live VM was left with two, and the entry for its backing images or its stopped arrival pushed out the state that had just been saved. Its holder took the gap for a later run.

**Fix.**
- A VM gives up only its surplus: stale states beyond the latest two, and live entries beyond eight. Otherwise the VM that has been quiet for longest gives way, and never the one that writes.
- That VM loses its stale entries first, and its fresh ones latest first. So no holder finds its own entry gone and a later one left, which is what a later run looks like, also to b1b81e6d.
- A VMM whose entry has gone adds a new one with its next write. Forty snapshots of a stopped guest used to make it stale by its own entries.

| not chosen | why |
| --- | --- |
| To drop all entries of the quietest VM at once | The mark would not be full, and every reader takes a gap in such a mark for a removed mark |
| To drop stale states before any other VM's entry | Beside 30 VMs that have gone, the boot that makes a state stale would drop it in the same write, and the state would run |

**The opposite fault,** found while reading for this one, and shown on b1b81e6d too. A source went on after QEMU's own migration, which made the arrival stale but added no entry. One write by another VM then dropped the arrival's entry from the full mark. Its holder found no later one, and ran. So a run that makes another copy stale now always adds an entry, in the write that it makes anyway.

**What is left.** b1b81e6d's library still drops by its own rule when it writes. A VM that runs gets its entry back at its next renewal, as `ARunningVmThatWasCrowdedOutGetsItsEntryBackAtItsRenewal` shows: a review had taken that for missing. A stopped one gets none, but any later entry of its VM makes it stale. It misses a run only if 30 other VMs push that run's entries out too, and the VM has no other disk and no fence directory.

**Tests.** [crowded_mark_test.cc](../../../src/vmm/fence/crowded_mark_test.cc), whose last draws 2,400 steps for 1 to 40 VMs and checks every owner after each.
