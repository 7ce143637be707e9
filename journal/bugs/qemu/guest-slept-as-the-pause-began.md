# A guest that went to sleep as the pause began was aborted or woken

**Fixed.** Cost: [a few milliseconds of blackout](../../decisions/stop-before-the-save.md#cost).

Found by an independent tester.

**How it showed.** The guest entered S3 after the adapter had looked at its status. After a cancel, QEMU 10.0 aborted with "invalid runstate transition: 'postmigrate' -> 'suspended'". QEMU 7.2 woke the guest.

**Cause.** The adapter looked while the guest ran on.

**Fix.** [It looks once it has stopped the guest](../../decisions/stop-before-the-save.md), and stops only one that runs. One that sleeps stays, asleep, and the log says why.

That alone left a gap, which reading QEMU's main loop showed. A vCPU can ask to sleep while it is being stopped, and QEMU comes to that request afterwards. Then 7.2 aborts, and 10.0 later wakes the guest with its devices stopped.
So such a request now undoes the stop, but for the vCPUs, and the move fails.

**Test.** `test_a_guest_that_goes_to_sleep_stays_and_can_be_woken`.
