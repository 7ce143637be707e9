# The search for a VM stops after 32 hosts, or is misled by a false circle

**Fixed.** Cost: a boot can wait 8 s instead of 3, and a circle takes one more question.

Two faults in how a host [follows a VM](../../decisions/one-record-of-a-departure.md) before it boots it.

1. A VM without a fence had moved over 34 hosts and been shut down. Every host answered, but its first host refused the boot. 33 were fine.
2. Any host that may ask about a VM could claim to have found a circle, and so turn a firm record to itself. Later searches then ended at that host. Found by reading, and shown with a made-up question.

**Causes.** The search had a limit of 32 hops, though it also had a deadline and detected circles. And nothing proves a claim of a circle, while a firm record is the one that an operator has to clear.

**Fixes.** The limit is gone. The 3 s were for the whole way, which a long way on busy hosts would have used up, so each host now gets 3 s and the whole way 8. A firm record is never turned for an asker. The asker then goes on round the circle until one host has turned its record, so that later boots are still sent to it.

**A wrong guess.** The first attempt told every host on the circle. Each of their records then needed the asker's answer, so two failovers in `test_no_boot_after_a_round_trip_and_a_cold_boot` needed an operator's word.

**Tests.** The first three of [test_ways_of_vms.py](../../../tests/fleet/test_ways_of_vms.py).
