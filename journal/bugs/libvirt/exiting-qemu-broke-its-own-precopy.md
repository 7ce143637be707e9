# A domain that was destroyed in QEMU's own precopy ended as failed or unknown

**Fixed.** Cost: none.

A drain's move of a domain that was destroyed should end `cancelled`, with `shut_down`. On crowded cores it ended `failed` or `unknown` in 2 of 50 runs on b1b81e6d, and in 1 of 40 later.

**Cause.** An exiting QEMU sends SHUTDOWN and then cancels its migration. It shuts the socket of the return path, which is also the stream's, before it sets the state `cancelling`. If the migration thread writes in between, it gets EPIPE and sends `failed`. The logbook ended the attempt at that event, so the exit that followed changed nothing. QEMU's trace showed this order. Delaying the return of `shutdown()` by 0.5 s with strace gave the wrong ending at the first try, and the right one with the fix.

**Fix.** A `failed` or `cancelled` that follows SHUTDOWN in precopy is held back. If QEMU exits, the domain was shut down. If the guest runs again, or libvirt cleans up its job or begins another, the held ending is reported with QEMU's reason.

**Options not taken.** To say "shut down" at once is wrong for a guest that libvirt reboots after SHUTDOWN. To say `failed` and correct it at the exit lets a waiting caller see the wrong ending.

**Wrong guess.** That libvirt had ended the destination's QEMU first.

**What is left.** The logbook runs in QEMU, so a domain that was started with b1b81e6d's library keeps the race until it moves.

**Tests.** `Logging.CallsADomainShutDownEvenIfItsExitBreaksTheMigration` and `Logging.ReportsAFailureAfterAShutdownIfQemuStays`. `test_nor_does_a_domain_that_is_destroyed_in_precopy_fail_a_drain[private]` meets the race only by chance.
