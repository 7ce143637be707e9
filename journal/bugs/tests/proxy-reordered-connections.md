# The lab's proxy swapped two connections, and QEMU's own postcopy hung

**Fixed.** Cost: none to pageferry.

CI refused c91c2540 for one test in 1,500 jobs: in the database benchmark, QEMU 7.2's own postcopy "did not finish within 90 s". No program of ours but the link takes part in that move.

**Cause.** With `postcopy-preempt`, QEMU 7.2 opens two connections at once, and its destination takes the first for the main one (mended in QEMU 8.0, by 5655aab079).
The proxy dealt connections out to its workers, and each called the target when it got round to it. A worker that lost its core let the second overtake the first, which a real link of one path does not.

CI kept no log, so that this was its failure is inferred. Eighteen plain runs on three crowded cores did not hang. With both connections accepted in one turn, and the first dealt to the later worker,
3 of 10 runs hung in the first pass with the destination still in `setup`. With the fix, none of 10 did.

**Fix.** [A worker first makes the route's earlier calls](../../../lab/link/proxy/dial.h) that are still to be made. One worker for QEMU's moves would have slowed the mover that we compare ourselves with.

**Test.** `test_connections_reach_the_target_in_the_order_in_which_they_were_made` in [link_test.py](../../../lab/link/link_test.py). The benchmark's test is unchanged.
