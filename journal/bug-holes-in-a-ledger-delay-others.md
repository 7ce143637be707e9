# A VMM that punches holes in its ledger delays the faults of other VMs

**Open.** No cure was tried in code.

Suspected by the audit, and reproduced. While its own VM left, a process with 60,000 mappings of the ledger kept punching holes in it. The p99 of another VM's faults rose from 1.6 to 36 ms, and with no pause between the punches to 400 ms, on a busy machine. More mappings, in more processes, should make that as long as the VMM likes.

**Cause.** A touch of a page that is being punched waits for the whole punch, and the source touches a ledger's bitmaps under the lock that all leaving VMs share. By reading, a destination is open to the same, since whoever shares out its link takes each migration's lock.

**Cures that were weighed.**
- A private copy of the bitmaps does not help while each change is written through, since that write waits too. The writes would have to be logged, and made in order after the lock is let go. That is the cure, and it changes all that must survive a kill.
- A seal against writing stops the punch, but also the next agent's mapping.
- A descriptor that can only be read would do at a source. But an older agent could not map it, so after going back to one, those VMMs would be turned away for life.
- Watching for holes, and dropping such a ledger, misses a VMM that fills each hole again. And a false alarm would cost an honest VM.

An operator can cancel that VM's move, or end its VMM.

**Test.** `test_a_vmm_that_punches_holes_in_its_ledger_delays_no_other_vms_faults` in [test_hostile_tenant.py](../tests/test_hostile_tenant.py), which is expected to fail.
