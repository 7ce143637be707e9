# On QEMU 7.2, a disk without MSI-X could still lose its last interrupt

**Fixed.** Cost: each stop waits for one turn of each I/O thread, which was not measured.

Foreseen [with the first cure](disk-hangs-after-a-pause.md), and shown by an independent tester, who held the thread at one of QEMU's trace points.

**How it showed.** A read was done, and the guest was never told, whether the move completed or was cancelled.

**Cause.** The adapter raises a disk's line only if its status register says that an interrupt is due. The I/O thread had yet to set that.

**Fix.** The adapter first waits until each I/O thread has finished what it is doing. To raise the line in any case would leave it up under firmware that polls.

**Test.** `test_nor_does_a_thread_that_is_late_to_set_the_status_register_lose_one`.
