# How this differs from QEMU's `postcopy-preempt`

**Problem.** QEMU already lets a faulting page overtake the background copy. Why build a mover, and not turn that capability on?

**Answer.** QEMU's second channel takes a fault out of one queue, the source's own. On huge pages a fault still waits for four other things: the link's queue,
the whole of its page, the faults before it on one thread, and a page that the background copy has begun. pageferry goes after each of those.

What this page says of QEMU comes from its `docs/devel/migration/postcopy.rst`, from the series that sends requested pages from the return path's thread, and from running 7.2 and 10.0.

## The two designs
| | QEMU with `postcopy-preempt` | pageferry | what the difference is worth |
| --- | --- | --- | --- |
| The link's queue | The background channel sends as fast as TCP lets it, and both channels share the queue that this builds | Bulk is paced, so that at most `link.bulk_ahead` is queued | [In our own mover](preemption.md), a p99 of 2.8 to 3.3 ms against 24 to 37. Two channels without the bound were *worse* than one channel, which had 11 to 12 |
| What a fault fetches | The whole huge page, if any of it is dirty | Only the 4 KiB blocks that differ, or [patches](deltas.md) to them. The rest of the page is there from precopy | 300 whole pages of 2 MiB need 202 ms at 25 Gbit. With 32 KiB missing in each they need 3 |
| Faults side by side | One thread sends them, in order of arrival, and one receives them | Several lanes at each end, [by a deadline](storm-order.md) that counts the waiting vCPUs | [A bare server](direct-path.md#the-options) has 12.4 ms with one thread, and 3.9 with seven |
| A page that bulk has begun | The fault waits for the background channel to finish the page | The fault takes over the rest, [256 KiB at a time](chunk-size.md) | Not timed alone. It matters most on 1 GiB pages, of 344 ms each |
| When postcopy begins | When the manager says so | When [precopy has done what it can](what-is-left.md), and has levelled what pages lack | A database of 768 GiB [often has no storm at all](../measurements/where-the-time-goes.md) |
| A cut link | Both sides pause, until an operator or a manager runs `migrate-recover` and resumes | Lanes reconnect, and a fault is asked again on another lane | A silent urgent channel [cost a fault 13 ms at most](../measurements/where-the-time-goes.md) |
| The mover dies | The mover is QEMU, so the VM is lost | The agent is another process, and [its state outlives it](ledger.md) | |

## Both, on the same guest
These are of different commits and machines, and each page has its method. All ran over the emulated link of 25 Gbit and 200 µs each way.

| guest | measure | QEMU | pageferry | from |
| --- | --- | --- | --- | --- |
| Linux and Redis, one writer, 2 MiB pages, no TLS | fault p99, ms | 18.7 | 2.1 | [medians of three](../measurements/qemu-comparison.md) |
| the same with eight writers, which rewrite nearly all of each page | | 26.0 | 4.3 | |
| the same on 1 GiB pages | | 1,670 | 383 | |
| 37 vCPUs that outwrite the link, 2 GiB, TLS, QEMU 10 | | 917 to 1,034 | 27 to 28 | [three runs](../measurements/storms-under-qemu.md) |
| SQLite on 12 vCPUs, 12 GiB, uniform keys, no TLS | seconds under a tenth of its throughput | 4.11 | 0.25 | one run against three, at 8d4960d |
| 255 calm vCPUs, 2 GiB, QEMU 10 without TLS | pause, ms | 193 to 229 | 53 to 65 | [three runs, half of them void](../measurements/pause-under-qemu.md) |

The row with eight writers is the nearest to preemption alone, since both movers then send nearly whole pages. The row with TLS flatters us:
QEMU's one thread was always busy and moved 0.75 Gbit, and in the lab it also pays for the bridge.

## Where QEMU's is better
- It needs no agent, no certificates of ours and no library inside QEMU, and it runs on older kernels.
- It uses about one core at each end. pageferry uses three to eight while it fills a link.
- It moves memory of every kind. What pageferry cannot carry [goes by QEMU's mover](qemus-mover-under-a-key.md).
- A client that sends one write at a time had a better p99 under QEMU, 3.8 ms against 9.1, though its slowest write was slower.
- Where every faulted page is wholly missing, both are bound by the wire, and pageferry can only order the waits better.

## What we guessed wrong
We began by thinking that the second channel was the main idea, as the capability's name suggests. It gave nothing until the queue was bounded.
The largest gain then came from somewhere else again: sending less for each fault, and ending precopy so that few faults come.
