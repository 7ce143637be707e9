# A cut in postcopy fired the guest's watchdog

**Fixed.** Cost: a guest that really hangs in postcopy is reset only once all its memory has arrived, and its watchdog's remaining time has passed. Until then QEMU runs one more timer, every 50 ms.

Found by an independent tester.

**How it showed.** A cut of 9 s outlasted a watchdog of 6 s. The guest was reset and the move said `completed`, or with `poweroff` the VM was lost.

**Cause.** The watchdog counts the guest's time, which goes on while its vCPUs wait for a page.

**Fix.** From the VM's start at the destination until the move has ended, [the adapter](../../../src/vmm/qemu/devices/watchdogs.cc) keeps putting off the timers of `i6300esb`, `ib700` and q35's own watchdog, by the time that has passed.
It does so from a timer on the same clock, which therefore comes first even if QEMU's main thread has itself waited for a page.

**Not chosen.**
- To set the watchdog's action to `none` meanwhile. Each of the three turns itself off when it fires, so a guest that had really hung would never be reset.
- To stop the VM in a cut. A vCPU that waits for a page cannot always be stopped, and those that need none could no longer run.

**Out of its reach.** A watchdog in the guest's own software, or in an external BMC. QEMU's simulated one was added later: `test_so_does_a_bmcs_that_the_guest_has_served_once_more`.

**Test.** `test_a_watchdog_stands_still_until_all_memory_has_arrived`, which also sees each fire afterwards.
