# An abort of a parallel move hung or crashed QEMU under the agents' key

**Fixed.** A QEMU 10 that exports no symbols still ends its sessions itself, and so may still crash.

Found by an independent test. Of 644 early aborts of QEMU 10's own `--parallel` migration, 112 hung for up to 100 s, and two lost the domain. Without pageferry such a move has no TLS.

**Cause.** Stacks of hung QEMUs showed three. In the first two, a channel's thread was blocked on a full socket whose reader had gone.
1. The main thread was in `gnutls_bye()` on the same session, and held the big lock. By QEMU's source, two threads that fail in one session set the same error, which is the assertion that ended the domain.
2. The migration thread waited for that channel. A cancel shuts only the main one. This happens without TLS too, but rarely.
3. Once one channel has failed, a thread that then finishes its write exits without waking the migration thread, which waits for ever. Encryption keeps those threads busy.

**Fix.** The adapter stands in for `gnutls_bye()`, and leaves it out unless the migration has completed. If a cancel under our key lasts 1 s, the proxy gives `yank`, which shuts every channel. A channel's failed write is held back for 1 s, or until QEMU clears the migration away, so that the others finish first. A thread that stays busy for longer can still meet the third cause.

| option | verdict |
| --- | --- |
| Turn `multifd` off under a key | One core would encrypt everything, and a destination of the last release would still await the channels |
| Only leave the goodbye out | Tried first. It still hung in 3 of 3 runs, by the second cause |
| Only `yank` | It races with the goodbye, and makes both threads fail at once |
| `yank` at once, and no failure held back | It hung in about 1 of 30 crowded runs, by the third cause |
| `yank` after 1 s, and no failure held back | Of four crowded runs of early aborts, three still hung, since the destination's exit fails a channel too |
| Never say goodbye | QEMU 10's destination takes a session that just breaks for an error |

**Cost.** None on the path of memory. Such an abort takes up to 2 s.

**Test.** `tests/libvirt/test_libvirt_parallel_aborts.py` stops the destination until a channel is full. `StreamKey.ParallelChannelsAreShutOnlyIfACancelLasts` has the order.
