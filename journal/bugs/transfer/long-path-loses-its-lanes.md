# On a path of over 200 ms, healthy lanes were given up again and again

**Partly fixed.** Cost: on a path whose round trip is over 100 ms, a silent lane is noticed after two round trips, and not within the default 250 ms. That is at most ten times the usual wait. Shorter paths are as before.

Found by the independent [check of the promises](../../measurements/promises-checked.md), at a round trip of 300 ms. With no fault, a precopy sent a VM of 12 MiB ten times over and did not end, and in the next episode a vCPU waited 36 s.

**Cause.** TCP sends nothing for a round trip when its window is full, and heartbeats queue behind the frame that waits. The destination took those 300 ms for silence. Each new connection began another slow start, so a chunk could be lost with its lane every time.
The tests' long paths had a proxy in them, which hides the delay from the agents' own TCP.

**Fix.** A lane that has been answered waits at least twice the shortest round trip that its kernel has measured. Calls that are not answered yet keep their short patience.
No host can tell such a wait from a cut in less than a round trip.
Over the lab's link of packets at 300 ms, a move of 16 MiB lost 10 to 51 lanes before and none after, in four runs each.

**Wrong guess.** That the machine's load had starved the history's delay line. Moves over the lab's own link had all ended, but only since some chunks got through between the cuts.

**What is left.** That cost breaks the promise on silence, as an independent tester measured. With a round trip longer than `link.silence`, that promise and the one that a move ends cannot both hold. A little below it, the second round trip is a margin for queues.

**Tests.** `test_no_lane_is_given_up_while_tcp_waits_for_a_round_trip`, and `test_a_cut_of_a_long_path_is_noticed_within_link_silence`, which is expected to fail.
