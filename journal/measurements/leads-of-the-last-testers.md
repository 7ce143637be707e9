# What the last testers saw, and nobody followed up

Six independent testers tried 83201aee and the cures that followed. Their finds have pages in [the tables of bugs](../README.md). These leads were neither reduced to a case nor ruled out.

| lead | how it showed |
| --- | --- |
| The destination's libvirtd dies as QEMU's own postcopy begins, and its successor kills the domain. A drain may then exit with 0 | Lost in 3 of 3 runs, and without pageferry too. In the one run that looked, the source's agent said `completed` |
| A reboot was granted just after `rollout pause` | Once, with the release's planner. The grant had been stored 8 s before, so it is probably an allowed repeat |
| A cordoned host took a VM by hand | Once in chaos, beside the release. Two planned moves were still on their way there, which keeps its door open |
| A blackout of 244 ms was reported for a guest that stood still for 87 | Once |
| A domain was `completed`, though it never ran at the destination | Once, under random faults |
| `RUNS TWICE` was missing just after an upgrade on a disk that could not be written | Once. A direct test did not repeat it |
| A paused domain that QEMU has brought waits 10 s at its first save or move, if its agent is stopped | Seen |
| A managed VMM that was built on the release's header calls `pageferry_note_shutdown()` at a destination, and a failed postcopy is `completed` | By reading |
| A second attempt that is killed at its mark bars a third | By reading |
| A suspended domain that came by QEMU's own stream cannot be saved while its fence is failing | By reading |
| A boot gets into the blackout of QEMU's own migration | By reading. It did not in 46 moves |
| A LUKS volume that has been extended, but not yet resized, is refused | By reading |
| Preallocation after a move costs the next move its dirty log | By reading |
| Any host of the CA that may ask about a VM can turn a firm record of its departure to itself, by the question for a circle | By reading |
| A dry run keeps one of its user's 128 instances of inotify, which the dirty log needs too | By reading |

The record of clients' requests had 38 episodes with domains, drains and rollouts, about 27,500 calls and 738 faults. No guest in it read a wrong word or ran twice.
It did not check lending, latency at 25 Gbit, most of QEMU's devices, upgrades or hostile VMMs, and it was not repeated after the last cures.
Six more double runs without a fence were traced. Each followed a false `take-over`, and the source said `RUNS TWICE`.
