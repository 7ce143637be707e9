# A base that was written by AIO or a mapping passed for touched

**Partly fixed.** A store into a base on tmpfs that QEMU's user does not own stays unseen while the writer keeps its mapping. Cost: a base that somebody opens for writing during a move is read again, even if it was only touched. The move fails, and the VM stays, if its pause comes more than a second before the end of that reading.

**How it showed.** All data of the destination's own base was overwritten in precopy with `qemu-io -i native`, and the file got a `chmod`. The move completed, and the guest read the other data.

**Cause.** inotify has no event for a write by Linux's AIO or through a mapping. A new time with only `IN_ATTRIB` was taken for a touch, and the old hash was kept.

| option | why not |
| --- | --- |
| Keep the hash if the samples agree | It misses a write between the samples |
| Keep it if the file's three times are as a touch leaves them | A write that is followed by a touch leaves the same |
| Read again after every touch | `utime` alone would fail the moves on large bases |

**Fix.** Every writer needs a descriptor. `IN_CLOSE_WRITE` now counts as a write, and a hash outlives a touch only if the kernel also grants a read lease, which proves that nobody has the file open or mapped for writing. A QEMU that does not own the file gets no lease, and reads it again. This also covers QEMU's own commit into a base.

`touch` opens the file for writing. So that this does not fail a move at its pause, a thread waits for the events and begins the reading at once. At first it woke only for a write or a close, so a `utime` of a file on which QEMU got no lease was left to the pause. It now looks at every event. It does so for an hour after the last description, since nothing ends the watch of a dry run.

**A store into a page that is dirty already** changes no time. A review proposed to refuse any base that somebody has open for writing. That would strand VMs for a holder that writes nothing, and a trial of twelve cases showed that it is not needed on ext4: the reading has `O_DIRECT`, which writes dirty pages back, so the next store faults and changes the time. All six cases on tmpfs moved onto other data, since tmpfs writes nothing back.

So each reading now begins with `fdatasync`, for the file systems without `O_DIRECT`. A base on tmpfs is read anew for each move, and once more for the pause if the kernel says that somebody has it open for writing. If that takes over a second, the VM stays.

**A cure that stopped plain use.** At first every failure to get the lease counted as a writer. But only a file's owner may ask for one. In an independent test an ISO of 4.5 GB on tmpfs, which root owned and nobody wrote, failed each move at its pause. A smaller one lengthened each pause by its reading. Now only `EAGAIN` counts. For another user's file nothing is left but the event of the writer's close. A reading before the pause would miss the stores after it, and QEMU may not read other users' `/proc/PID/maps`.

**Why that rest stays.** Such a store leaves the kernel no trace but the data: no fault, no time and no event. So only a reading of the whole base after the store finds it, and in the pause that failed sound moves. It would not close the gap either. The writer keeps its mapping, and the same store a moment after the handover harms the guest alike, as it does a guest that never moves. The agent could ask for the lease with `CAP_LEASE`, but could then also hold up any `open()` on the host.

**Tests.** `tests/qemu/test_changed_bases.py`.
