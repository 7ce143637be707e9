# A guest's disk hung after the pause of a move that failed

**Fixed.** Cost: at each stop, a VM that has an I/O thread gets one more interrupt for each queue of its virtio disks that use MSI-X. The pause grows by a walk over its devices, which was not measured. The adapter needs a few more of QEMU's exports.

Found by [the check of the promises](../../measurements/promises-checked.md), once in 62 moves on QEMU 10 with TCG.

**How it showed.** The VM resumed at the source, and its virtio-blk disk, which had an I/O thread and a packed ring, stood still from then on. QEMU had completed eight requests that the guest never took.

**Cause.** A race in QEMU, which every pause of ours runs into. An I/O thread interrupts the guest through an eventfd, and signals that only after the request counts as done. A stop waits for the requests, reads the eventfd for the last time, and closes it. A signal that comes later is lost. A guest that waits for those requests sends no others, so no later interrupt makes up for it.

With one read under way at each of 300 pairs of `stop` and `cont`, on a split ring and busy cores:

| interrupts lost | TCG | KVM |
| --- | --- | --- |
| QEMU 10 alone, two runs | 19 and 2 | 8 and 43 |
| QEMU 10 alone, no I/O thread | 0 | 0 |
| QEMU 10 with the fix | 0 | 0 |
| QEMU 7.2 alone | 0 | 0 |

QEMU 7.2 alone loses them too once its I/O thread is made late. With MSI-X, a move that completes loses the interrupt as well.

**Wrong guesses.** That it needed TCG or a packed ring, so that one could refuse those. A first fix left QEMU 7.2 out, and the test showed that to be wrong.

**Fix.** Right after QEMU has stopped its devices, and before it saves them, the adapter repeats the interrupts of each virtio-blk and virtio-scsi device. With MSI-X it sends every queue's message. A line it raises only if the device's status register says that an interrupt is due: firmware polls, and would leave a shared line up. It does so at any stop, since a paused VM may move later.

QEMU 7.2 sets that register a few instructions after it has taken the interrupt off its list. An I/O thread that stalls just there could still lose one, for a guest without MSI-X. That [has since been seen, and cured](late-io-thread-lost-an-interrupt.md).

**Tests.** `test_an_io_thread_that_is_late_loses_no_interrupt`, of whose 16 cases 7 or 8 fail without the fix, and `test_a_line_on_which_nothing_is_due_stays_low`. The Linux guest that first showed it hung after 68 pairs of `stop` and `cont` without the fix, and did not in 1,031 with it.
