# The thread that reads faults could wait for a VMM's lock, or for another VM's handover

**Fixed.**

Found by a review, by reading. The first of these was then staged with real processes.

**How it showed.**
- That thread is also the first urgent lane's, which carries memory if there are under four such lanes, or the others are stuck. Zeros for small pages punch a hole, which takes the file's lock. While the VMM held that, no trap was read. The thread is on the watchdog's roll, so systemd would have killed the agent after 10 s.
- Each frame took the host's grantor lock before its pages were mapped. While several hosts sent to one, every 128 KiB of faults locked each arriving move under that lock and woke one of its lanes, moves in line included. A move whose handover was looking at a file made the holder sleep.

**Cause.** Nothing said which threads may block, so nothing noticed when the lane and the reader of traps became one thread.

**Fix.**
- That lane hands allocating, punching and mending to a `Deputy`, and reads traps meanwhile. Other lanes ask for their pages.
- Awaited pages are mapped before the grantor hears of the frame, and its lock is not taken while only one host sends. Moves in line get no grants.
- The grantor enters a core by `SharedCore::glance()`, which waits for no look at a file. The look before the pause no longer holds the core's lock either.

**Cost.** One more sleeping thread for each arriving VM. A frame of small pages on that lane waits for two more wake-ups, which was not timed. With the default of eight lanes it carries none.

**What is left.** Mapping a page takes the lock of the VMM's address space, and has to be done by someone. After a failure to map, the thread fills the hole itself and rests for 1 ms. Before its VM runs, it may make the handover's look at a file in /run.

**Tests.** `test_traps_are_read_while_their_lane_waits_for_the_vmms_lock` in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py) hangs without the fix. The simulator checks "faults never block" in every seed, and catches two planted bugs by it. `GrantorTest.AFaultIsNoNewsToAMoveInLine` has the grants.
