# A destination wrote to the disks of a domain that it never got

**Fixed.** Cost: one more exchange between the destination's agent and its QEMU in the blackout, two flags and a phase in the C API. The source's `cont` waits for the destination's word after any handover.

Found by an independent tester of the connectors.

**How it showed.** An offer with postcopy lapsed in a cut, and the guest wrote on at the source. libvirt's late `cont` at the destination was never obeyed, yet 32 KiB of flushed data were wrong.
It takes storage without locks between hosts, and a qcow2 that QEMU repairs as it opens it.

**Cause.** The proxy took the disks before it claimed the VM, so that a failure could still send libvirt back to the source. To take them is to write.

**Fix.** The claim comes first. When the source has handed over, the destination stops short of ownership, and the proxy takes the disks. If that fails it refuses the VM, which goes back to the source as after any refusal.

**Test.** `test_a_destination_that_never_gets_the_domain_writes_nothing_to_its_disk`, `Arriving.TheDisksAreLeftAloneWhileTheSourceMayRunTheVm`, `Managed.AManagerThatAsksFirstCanTakeThePromisedVm`.

**Not chosen.** Taking the disks after the handover is simpler, but a destination whose storage is broken would then own a domain that it can never run.
Failing libvirt's `cont` at once, in place of the refusal, would lose the domain if a restarted agent had taken it meanwhile.

**A new bug in the cure.** The refusal could hit [the only copy](../ownership/only-copy-refused-over-a-disk.md).
