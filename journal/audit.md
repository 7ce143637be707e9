# The audit of the promises

Someone who had not written the system listed [its promises](../docs/promises.md), built
[chaos](../lab/chaos/README.md) to record what clients see under faults, and read `src/agent` and
`src/core` for what random faults would miss. No run showed a wrong read, or a VM in two places.

## Found and fixed

| what was wrong | how we knew | the fix |
| --- | --- | --- |
| Progress fell to 0 after a restart | chaos: 35 of the first 100 episodes | the ledger keeps the furthest that was shown |
| An accepted cancel at the destination could lose the VM. It crossed the handover, the VMM exited with the ledger, and the agent returned with an empty disk. The source then stayed paused for good | reading, then reproduced | the emptied VMM stays until the source echoes the ending |
| A destination that lost its disk while preparing began the migration twice if the source was back before the VMM. It failed, and held the memory for 30 s | chaos: seeds 142 and 157 | the second makes way |
| A restarted agent answered from its disk before its VMMs were back, so the phase fell | reading, then reproduced | such answers wait up to 1 s for them |
| The source told its VMM to exit before it wrote the ending, so a kill between left the migration open for ever | reading; no test aims at that gap | the disk comes first |

For the cancel, refusing it once the destination has loaded the VM was the shorter fix. But then an
operator there could not free memory while the source is out of reach, which we promise.

## Runs

| run | migrations | episodes that failed |
| --- | --- | --- |
| seeds 1 to 100, at first | 504 | 35: progress |
| 1 to 241, after the fixes but the third | 1,200 | 142 and 157; 1 and 238 (a) |
| 1 to 241, after all | 1,200 | 16 (b); 92 and 134 (c) |
| 1 to 100, after (a) and (b) | 504 | none; nor seeds 134, 142, 157 and 238 alone |

In the last, 374 completed, 37 were cancelled, 74 failed (a killed destination, a failing callback or
a short timeout), and 19 were lost with a destroyed host. 276 faults landed in prepare, 105 in precopy,
393 in the handover, 270 in postcopy and 172 too late. 280 of them followed another at once.

- (a) The harness asked a VMM for a report as it exited. It now waits for the exit.
- (b) The checker wanted `completed` from a source that never heard so before the destination was
  destroyed, and that an operator then abandoned. It now wants `lost` there.
- (c) The destination found too few huge pages, refused cleanly, and the VM stayed. Other runs shared
  the pool, and unit tests resize it without a claim, which is our guess at the cause. Nothing was
  changed, so the later passes do not show that it is gone.

(a) and (b) changed the test, and have yet to be checked by someone else.

Two stations in network namespaces of one machine, on 400 Mbit with no added delay, completed 56
migrations under 31 partitions and pauses of 0.3 to 1.9 s, with no violation.

## Open
- **Nothing has run between separate machines**, nor has a host lost power.
- **Promise 3 fails on a link far slower than `link.rate`.** 128 MiB of 4 KiB pages in pure postcopy,
  over the emulator at 0.4 Gbit and a round trip of 1.5 ms, on a heavily loaded machine, twice:

  | `link.rate` | seconds | sent | most bulk ahead | fault p99 | reconnects |
  | --- | --- | --- | --- | --- | --- |
  | 400Mbit | 2.9, 4.3 | 128 MiB | 416, 401 KiB | 13, 29 ms | 0 |
  | 25Gbit | 2.9, 3.3 | 157, 186 MiB | 16 MiB | 1,137, 880 ms | 10, 11 |

- A source that has handed over cannot be told to take the VM back, even by an operator who knows that
  the destination is destroyed and never ran it. This and the smaller gaps are under "Limits" in the
  promises.
- Chaos does not assert on speed or try hostile input, and it moves VMs in opposite directions at once
  only when an earlier round has parted them.
