# Thin memory is counted but not reserved, and is charged to the agent

**Open.**

Found by an independent test. Small pages that a VMM has not preallocated are allocated as the agent writes them. So another program can take their room in postcopy, and the kernel charges them to the agent's cgroup and not to the VM's.

**Attempt.** [The patch](thin-memory-is-not-reserved.patch) has the `Hello` list the 256 longest runs that the source has allocated. The library allocates those before any memory moves, which reserves them and charges the VMM. If a VMM refuses, the agent allocates them. With it `test_the_room_that_a_move_was_promised_is_kept_for_it` passes. No cgroup's charge was looked at.

**Why it was not kept.** A source cannot tell allocated zeros from data without reading all memory, so zeros are reserved too. Each frame with zeros then has holes to punch, which takes a child process and the file's lock, also while a vCPU waits for that frame. Today those blocks are holes already.

A stand-in guest of 256 MiB with two vCPUs moved without precopy. Half of its blocks were zeros, at random. These are four runs each, in turn, on three crowded cores, so the slowest faults say little.

| | median fault, ms | p99, ms | total, s | held at the destination |
| --- | --- | --- | --- | --- |
| Today | 0.31, 0.33, 0.56, 0.44 | 8.9, 7.1, 3.7, 4.7 | 0.58, 0.54, 0.52, 0.46 | 129 MiB |
| Reserved, and zeros punched | 1.25, 1.44, 1.25, 1.25 | 10.5, 11.0, 12.1, 5.8 | 0.83, 0.85, 0.86, 0.75 | 129 MiB |

If the source has no hole at all, the reserved region passes for a preallocated one, and its zeros are written and not punched. Median faults then took 0.31 to 0.56 ms, against 0.31 to 0.59 without the patch. But the VM held 256 MiB and not 129, and `test_a_guest_that_touches_holes_in_postcopy_is_given_only_those` fails.

**What to try next.** Keep the zeros in every reserved run, and punch only blocks that have held data. That should cost faults nothing, but a VM then holds as much as it did at its source, where QEMU's own migration drops its zeros. The patch also lacks these:
- Each lane finds the runs anew, which takes time for each page.
- The first pass waits for all allocation.
- The runs are not in the ledger, so an agent that restarts as it prepares the move reserves nothing.
- Three tests fill a tmpfs under a move to see it wait, and would need another way.

**A second look,** at a reserve beside the VM's memory: a ballast of the promised size, given back as data arrives. It needs no map of the source and punches no zeros, but it was not built.
- A first pass allocates all data before the pause, and a shortage then only fails the move. So a reserve matters only if postcopy begins before that pass has ended.
- Where the host's RAM runs out, a reserve changes no outcome. The peak of demand is the same, and the OOM killer chooses by size and not by who has asked.
- Where a tmpfs has a size, the VM waits for room and loses nothing. A ballast would have to lie in that tmpfs, where the agent may create no file, and a memfd's seals forbid one beyond its end.
- Each page would be allocated twice, and the charge would stay with the agent. Only the VMM's own thread can charge the VMM's cgroup without mapping the page, and asking it for each frame would add a round trip to each fault.

**Test.** `test_the_room_that_a_move_was_promised_is_kept_for_it` is expected to fail.
