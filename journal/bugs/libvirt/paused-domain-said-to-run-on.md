# A domain that libvirt had left paused was said to run on

**Partly fixed.** Cost: `status` of a domain's latest move asks libvirtd if that move failed after a pause, and waits a second for one that is stalled. Of a domain it says "stays at the source", and no longer "runs on".

Found by an independent tester. After the offer of a running domain, its `virsh` died or the source's libvirtd restarted, and then the destination's copy ended. libvirt leaves the domain paused until `virsh resume`, as [the guide](../../../docs/libvirt.md#when-a-daemon-dies) says.
But `status` said that it ran on at the source. Nothing was lost.

**Cause.** Once libvirt has heard "completed", the adapter's `resume` leaves the running to libvirt, and succeeds. The library notes a run for any `resume` that succeeds at a source.

**Fix.** `status` says `STILL PAUSED`, and a watch exits with 17, while libvirtd says that a migration has paused the domain and that it has no job for it. In the ordinary failure its job lasts until it has run the domain.
Since libvirtd may not answer, `status` never says of a domain that it runs.

**Not chosen.** To note it in the ledger. At its `resume` the adapter cannot tell whether libvirt's `cont` will follow.

**What stays.** While libvirtd is down or stalled, a watch still exits with 10, as a tester showed: `test_a_watch_tells_of_such_a_domain_while_libvirtd_is_down` is expected to fail. To exit with 15 then would also do so after every ordinary failure on a host whose libvirtd is slow.
A later migration of QEMU's own can leave the domain in the same state while it runs elsewhere, so the advice is to resume it only if it runs nowhere else. A tester showed that too, and `test_a_copy_that_qemus_own_migration_has_left_is_not_laid_on_an_earlier_move` is expected to fail.
The blackout's figure ends at that `resume`. `list` does not ask libvirtd, a fleet learns of it by [a refused order](../fleet/drain-moved-a-domain-left-paused.md), and `list --vms` calls every VM `running` that is at rest on the host, paused or not.

**Tests.** `test_a_domain_that_libvirt_leaves_paused_is_not_said_to_run_on` and `test_a_domain_is_said_to_be_still_paused_only_while_libvirt_leaves_it_so` in [test_libvirt_last_steps.py](../../../tests/test_libvirt_last_steps.py).
