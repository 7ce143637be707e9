# An abort of a parallel move hung or crashed QEMU under the agents' key

**Fixed.** A QEMU 10 that exports no symbols still ends its sessions itself, and so may still crash.

Found by an independent test. Of 644 early aborts of QEMU 10's own `--parallel` migration, 112 hung for up to 100 s, and two lost the domain. Without pageferry such a move has no TLS.

**Cause.** Stacks of hung QEMUs showed two. In both, a channel's thread was blocked on a full socket whose reader had gone.
1. The main thread was in `gnutls_bye()` on the same session, and held the big lock. By QEMU's source, two threads that fail in one session set the same error, which is the assertion that ended the domain.
2. The migration thread waited for that channel. A cancel shuts only the main one. This happens without TLS too, but rarely.

**Fix.** The adapter stands in for `gnutls_bye()`, and leaves it out unless the migration has completed. If a cancel under our key lasts 1 s, the proxy gives `yank`, which shuts every channel.

| option | verdict |
| --- | --- |
| Turn `multifd` off under a key | One core would encrypt everything, and a destination of the last release would still await the channels |
| Only leave the goodbye out | Tried first. It still hung in 3 of 3 runs, by the second cause |
| Only `yank` | It races with the goodbye, and makes both threads fail at once |
| `yank` at once | It hung for good in about 1 of 30 crowded runs. A thread that is busy when another channel fails exits without waking the migration. After 1 s each is idle or blocked. A reset from the network can still meet that race, as it can without pageferry |
| Never say goodbye | QEMU 10's destination takes a session that just breaks for an error |

**Cost.** None on the path of memory. Such an abort takes 1 s.

**Test.** `tests/libvirt/test_libvirt_parallel_aborts.py` stops the destination until a channel is full. `StreamKey.ParallelChannelsAreShutOnlyIfACancelLasts` has the order.
