# A VM that has a manager gets no second attempt

**Open.** A trial shows that it can be cured. The cure was not finished.

Found by the audit, as part of [a wider bug](bug-no-second-attempt.md). The source's VMM dies after the pause, and the destination's dies too or cannot load the VM. The source has all of it, and discards it.

**Cause.** Only a VMM with the migration's ticket can take the VM, and `virsh` starts one only for a domain that runs at the source. So the source keeps nothing.

**The trial.** Two lines had the source keep such a VM and forget its offer. Both QEMUs of a real domain were killed in the pause. A script then called `virDomainMigratePrepare3Params` and `virDomainMigrateFinish3Params` at the destination,
with the domain's migratable XML and a cookie of its own. That QEMU has the right ticket, which comes from the UUID. After `retry` the domain ran there and passed its audit. That was one run, on libvirt 9.0.

**Why it is not in.**
- Both calls are private to libvirt, and change with its version. The first try, without a cookie, ended in a broken connection to libvirtd.
- The XML has to be the running domain's, and libvirt drops that when the QEMU dies. The trial saved it by hand, and the agent would have to before each pause.
- Without such a tool nothing can take the copy. It would only hold its memory, and its host's drain, also after a `virsh destroy` of both copies.
- The note of the offer has to go when the attempt is left, and the model, the simulator and the chaos have no manager that starts a second VMM.

**Not chosen.** A second attempt without the ticket could give the VM to another tenant's VMM of that name.

**Test.** `test_a_vm_that_has_lost_its_manager_gets_another_attempt`, an expected failure.
