# After a slow handover, a `cont` that failed cost the domain

**Fixed.** Cost: while the disks cannot be had, libvirt's monitor of that domain waits, and so does `virsh migrate`.

Found by the audit.

**How it showed.** A claim waited over a second, and a reader opened the disk meanwhile. libvirt's `cont` failed on the lock, libvirt killed that QEMU, and the source had already let go.

**Cause.** The destination gave the disks up after a second, and ignored a failure to take them back.

**Fix.** The disks are now [taken between the source's promise and the destination's ownership](../libvirt/claim-wrote-the-disks.md), so a failure leaves the domain at the source. Once the destination owns the VM, and until libvirt has ended its job, libvirt hears of no `cont` that fails, for whatever reason. The proxy logs why, and tries again every 100 ms.

**Test.** `test_a_cont_that_finds_the_disk_busy_is_given_again_and_the_move_succeeds`; `test_a_disk_that_is_busy_for_a_while_does_not_cost_the_domain`; `Arriving.LibvirtsContDoesNotFailOnceTheVmIsThisHosts`.
