# A test killed QEMU before the guest had run

**Fixed.** Cost: none.

`test_a_domain_that_has_run_again_at_its_source_never_goes_to_who_gave_it_back` waited in vain for the destination's ending in 2 of 22 runs on a loaded machine.

**Cause.** The test killed the source's QEMU once its trace showed `vm_state_notify running 1`. QEMU prints that before it calls its handlers, which write the fence's mark, flush it, and note the run in the ledger. A kill during the flush is [the death between the mark and the first instruction](../ownership/half-a-mark.md): the destination gets the VM, and its fence refuses it until an operator removes the mark. The test means a domain that has run.

**Wrong guess.** That the changes to the fence since b1b81e6d had widened that window. By strace, the calls between the mark's write and the ledger's note are the same but for one more `close()`, which ends the reservation. With `fsync()` delayed by 1.5 s, a kill 0.5 s after the trace's line fails in this way on both builds.

**Fix.** The test also waits for the guest to answer an audit, and then asserts the same. It passes so with the delayed `fsync()` on both builds.
