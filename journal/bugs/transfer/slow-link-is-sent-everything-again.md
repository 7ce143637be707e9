# A link that was slower than `link.rate` was sent everything many times

**Fixed.** Cost: where no frame arrives promptly, as between starved hosts, only 8 MiB and an eighth of what arrives are rescued from stuck lanes. The rest waits until its lane moves or is given up.

Found by the soak, as `chaos --packets` seed 230975001, and explained by the audit. On 100 Mbit that was taken for 4 Gbit, up to 13.7 VMs' worth were sent, and at 25 Gbit the handover failed.

**Cause.** Faults leave at `link.rate` whatever has been measured. So a storm was overdue as a whole, was sent again on the other lanes, and made the queue longer still.

**Fix.** `Resends` tells a stuck lane from a slow path. If a later frame of a like size has been acknowledged as promptly as on an idle path, the overdue one is stuck, and its copy is free. Other copies come out of a budget,
which deliveries refill, and a large prompt frame restores. A frame that is lost with its lane gives its charge back.

**Tests.** `test_a_slower_link_is_not_sent_each_page_over_and_over`, `test_a_slower_link_does_not_fail_the_handover`, `ResendsTest`, and "few copies" in the simulator's family `paths`, with the planted bug `copies_without_end`.

**Failed attempts.** The audit's plain budget also held back the rescue of faults from lanes that are read slowly, and broke "fault service" in 13 of 1,000 seeds of `readers`.
Leaving bulk out of the budget avoids that, but on a path that is both long and slow the whole VM is in flight as bulk, and `paths` seed 30 sent it twice.
