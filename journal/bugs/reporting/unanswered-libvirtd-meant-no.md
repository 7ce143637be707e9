# An order said "stays at the source" of a domain that moved or was lost

**Partly fixed.** Cost: where the agent cannot ask libvirtd, an order that fails before QEMU has begun ends as `unknown`. A domain with another emulator then takes no further order until libvirtd answers, and has to be moved with virsh.

Found by an independent tester.

**How it showed.** The command's virsh was killed, `migrate` exited with 10, and libvirtd went on to move the domain. That took a name such as `db+1`, or a host without `libvirt-sock-ro`. When such a domain was lost in QEMU's own postcopy, its drain exited with 0.

**Cause.** The agent asked libvirtd by its own name for the domain, which was the UUID. Every error counted as "no job" and "not paused".

**Fix.** It asks by libvirt's name, and [the one rule for a domain's fate](../../decisions/domain-fate.md) knows a refusal from a "no". The order stays open while QEMU tells of a move.

**A paused domain with another emulator.** If libvirtd loses its connection at the very end, nothing here shows that the destination has a paused copy too. So a failed order of such a domain ends as `unknown`. `test_an_order_has_not_simply_failed_if_its_destination_has_the_domain_too` shows that.

**Its cost.** Such a QEMU tells nothing, and libvirtd shows the same state as after any other failure. So a drain whose first try was merely refused stops with "may have been lost", where it would have tried again. That is far more common than the bug, and this cure was once undone for it. It came back because `failed` was a wrong answer, and the only other cure, to refuse all such domains, stops every drain that has one. The destination cannot be asked instead, since it is out of reach in both cases.

**Tests.** `test_an_order_stays_open_while_libvirt_moves_the_domain_without_its_command` and `test_a_drain_tells_of_a_domain_that_qemus_own_postcopy_has_lost` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py). `DomainFate.*`.
