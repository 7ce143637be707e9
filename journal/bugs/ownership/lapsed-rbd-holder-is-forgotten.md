# On RBD, a failed start spared the lost host from the blocklist

**Fixed.** Cost: a second omap key for each VM, and 3 s more for a boot after a crash. A blackout has as many reads and writes as before.

Found by an independent test. A host was cut off with a write queued. The first start elsewhere failed on another disk, and the second worked. The old host came back, and its write overwrote what the new copy had flushed.

**Cause.** The record had one holder. A VMM that took the lock from a lapsed holder kept that one only in memory, so the next boot blocklisted the failed start instead.

**Fix.** Each client lists itself in the image as it takes the lock, and stays listed until it lets go or has been blocklisted. A VMM blocklists all the others before its guest runs, even if the mark has been removed. [The decision](../../decisions/rbd-clients.md) has the options.

A review found three more ways in which a writer was spared:
- A plain stop let go of the lock before QEMU had drained and flushed its disks. The adapter now does both first, also for a fence directory.
- A stopped QEMU with a block job holds only a reservation. A boot that finds such a reserver gone now blocklists it.
- A blocklist that Ceph refused was ignored, and the VM was listed as fenced. It is now logged, the VM is listed as unfenced, and the client stays listed for the next VMM. Its writes can still land until then. To refuse the boot would strand the VM after every crash, for a user who can fail over today.

**Tests.** In [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py), `test_a_lost_host_is_blocklisted_for_years_even_after_a_start_that_failed`, `test_a_stop_keeps_the_lock_until_the_guests_writes_have_landed` and `test_a_vm_whose_lost_host_cannot_be_blocklisted_is_listed_as_unfenced`. `ABootBlocklistsTheLostHolderAfterAnotherBootHasDiedWithTheLock` has a start that is killed. [The model](../../../lab/model/rbd.pml) finds `BUG_LAPSED_HOLDER_IS_KEPT_IN_MEMORY` and `BUG_LOCK_GOES_BEFORE_THE_FLUSH`.

**An entry that is there already** is not lengthened by Ceph, so the VM's new QEMU replaces it as it ends. The lost host's write can land in those 2 s, or once the entry ends while no QEMU has the VM. No cure was found within the rights of `profile rbd`:

| way | why not |
| --- | --- |
| Remove the entry and add it again before the guest runs, when a write can do no harm | That profile may only add |
| Add a second entry for the same client | Ceph looks up one key for a client, and one for its whole IP address. The second would cut off every other VM on that host, for years |
| Refuse the boot until the entry has ended | An operator who blocklists a lost host in order to fail over would wait for an hour |

`test_a_lost_host_stays_blocklisted_if_another_entry_ends_after_the_next_qemu` is expected to fail.

**Wrong guess.** That a reason in the VMM was enough for the listing. The agent asks only when a VMM attaches or moves, which is before a boot blocklists. The adapter now tells it as one of the VM's facts.
