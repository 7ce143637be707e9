# The source audits a move before it ends it

**Problem.** A block that tracking calls clean is settled without being read after the pause. A store through a second mapping of a QEMU's memory arrived stale, and the move said `completed` with exit code 0. Only `--verify` could tell, and domains, drains and rollouts cannot use that.

| option | |
| --- | --- |
| Verify every move | It is the only prevention, but every fault then waits for its page to be compared, and a move without postcopy compares all memory in the pause. That gives up what the log is for. Not built |
| Audit during postcopy | The move would end sooner, but hashing takes memory bandwidth and cores from the very faults that we time. A block that the guest has read cannot be mended either. Not built |
| Audit after the ending, and amend the record | `migrate` would have exited with 0, and a drained host would be rebooted under the audit. Not built |
| Audit once the destination has all memory, and before the source records the ending | Chosen. The VM has no faults left, and the verdict is part of the one record that the exit code, the history, the metrics and the planner all read |

## What is read
Only the blocks that `CleanBlocks` still has when the move completes: those are exactly the ones that were settled unread. One that was sent is hashed against its fingerprint, and one that was a hole has to be zeros.
So the send path keeps no new account, and `--verify` or a move without precopy leaves nothing to read.

The threads have ordinary priority, below all that serve other VMs' faults, and take no lock of the core's. `SCHED_IDLE` was not chosen: on a host whose cores are all busy it would hold the VM's memory and the drain without bound.

## After a restart
Only the driver that paused the VM settles blocks unread. At first its `CleanBlocks` died with it, and the next agent said `unknown`.

| option | |
| --- | --- |
| Keep the live set in the ledger | It leaves no gap. But the VMM can write that memory, and the core asserts on the set. Not built |
| Map it from a file in /run | It would need its own cleaning up, and a full /run would fail moves. Not built |
| Use the ledger's `fingerprinted` bits | They cannot tell a hole that was trusted from a block that was sent only after the pause. Not built |
| Copy the set behind the ledger once the last scan is over | Chosen. The set no longer changes then, so an ordinary thread copies it without a lock. The file only grows at its end, so the ledger keeps version 5 and fa98b1fa opens it |

A successor compares and sends whatever its ledger does not call settled, but the destination may have settled such a block already. So the first successor, known by the epoch, also keeps the settled blocks as it found them.
A changed block that is in both sets is stale. One that is only in the first makes the audit `unknown`.

The audit is also `unknown` if the agent died before the copy was made, or if fa98b1fa made the ledger or paused the VM.
`unknown` exits with 0, and a drain names the VM and goes on. The VM is no more likely to be wrong for a restart.

## Seeing the writer beforehand
As its log starts, QEMU's adapter reads `/proc/*/maps`, and refuses the log if another process has a shared, writable mapping of the VM's memory. All memory is then compared, so the VM arrives whole.
The agent would be the natural place, but its user may read no other's maps. QEMU sees the processes of its own user, which are those that can open its memory.
An agent's mapping of a running VM is read-only and a keeper has none, so neither needs an exception. 
Reading `maps` can hang on a stuck process. The first try gave the whole search one thread and 2 s. On a machine with a load of 70 it missed the writer in 5 of 50 runs, and the audit said `stale`.
Now the 2 s are for each process, another thread goes on past one that is stuck, and only shared mappings are parsed.

## Cost
The source ends later, and holds the VM's memory and a drain that much longer. The blackout, the faults and `total_s` do not include it.
These are three moves each of 2 GiB, on three threads and a machine with a load of 130:

| pages | the source ended after the destination by, s |
| --- | --- |
| 2 MiB | 0.33, 0.10, 0.11 |
| 4 KiB | 0.31, 0.30, 0.72 |

At the better rate, 768 GiB on the default eight threads would take about 15 s. That was not run, and nor were the faults of another VM timed beside an audit.
