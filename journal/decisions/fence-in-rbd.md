# The fence in an RBD image

**The problem.** An RBD image is no file, so it had neither the mark's attribute nor a lock. After a move from a to b, `virsh create` on c ran the VM twice, and c's PostgreSQL recovered over the live database.
RBD's exclusive lock does not help: librbd hands it to whoever asks. A directory on CephFS did refuse that boot, but [tied all starts of a cell together](../bugs/ownership/directory-held-up-other-vms.md).

**The choice.** The mark, and the id of the Ceph client that holds the VM's lock, are one omap value of the image's header. Each change is a compare-and-swap. The lock counts for as long as that client watches the header, which librbd does for every open image.

[A list of clients](rbd-clients.md) has since been added beside that value, and `query-block` [is no longer asked](../bugs/ownership/guest-waits-for-a-hung-ceph.md).

## The lock
| option | |
| --- | --- |
| A RADOS lock with a duration, renewed every 2 s | The first plan. Tried by hand, lock, read, write and unlock took 0.6 ms on loopback. Not built: it is a replicated write for each disk every 2 s, the lease would depend on a thread that also needs QEMU's big lock, and a boot cannot tell a live holder from a dead one without waiting |
| A counter in the record, which the holder raises | Not built. It has the same writes, and an evacuation an hour later would still have to wait for one lease, or trust the hosts' clocks |
| **librbd's own watch** | No write while the VM runs, no clock, and no thread of ours. One notification tells whether the holder answers, is silent or has gone. It is the test by which librbd breaks its own lock, so a boot after a crash waits no longer than its first write would on an image with that lock: 28.6 s after `kill -9`, against 30.0 s for the first write of a QEMU without pageferry |

A boot that runs the VM after a lease has ended blocklists the old client, so that the old copy's queued writes never land. A boot that only took the lock puts the old holder back.

## Where the record is
| option | |
| --- | --- |
| `rbd image-meta` | Clones and copies inherit it |
| An object of its own | It outlives the image |
| One attribute of the header, as on a file | VMs that share the image would have to take turns, and each change would fail the other's next swap |
| **An omap key of the header for each VM** | It goes with the image, and nothing copies it. Each VM name that ever wrote the image leaves 912 bytes |

## The connection
The adapter stands in for `rbd_open`, and uses QEMU's handle, so it needs no key, setting or AppArmor rule, and links no Ceph library.
A blocklisted handle cannot read the mark, so the old guest would run on with a dead disk. Only then does the adapter make a second client, from the same configuration.

## What would have frozen a guest
- The renewal asked `query-block` every 2 s for each image that we lock. Where RBD's node is the top one, QEMU reads the image to answer, under its big lock. The `rbd_close` hook now tells of an unplugged image.
- The survey of disks at the start of a move asked QEMU to describe each storage node, only to learn its name. That has the same read, so with the OSD stopped the guest froze as its move began. The name now comes from the node itself.
- librados blocks its caller, so a thread of its own makes each call. A renewal reads the record outside the fence's mutex, and a stop lets go in the background.

## Cost
A blackout has one read and four writes of the header, of which the source's unlock runs in the background. A running VM costs one read for each disk every 2 s.

| blackout of a 16 MiB VM on RBD, ms | least | median | most |
| --- | --- | --- | --- |
| b1b81e6d, which has no fence there | 10.7 | 12.1 | 16.0 |
| With the fence | 12.4 | 16.0 | 28.1 |

That is 12 moves each, in turn, on four shared cores that also ran Ceph, with one OSD in memory. A cluster with three replicas adds its latency for three writes and a read, which was not measured.
The source's reservation of the VM came later, and adds writes in the background. A second run with it, on a crowded machine, gave medians of 19.4 and 20.7 ms, and spreads of 9 to 38 and 13 to 32.

## What is left
- A boot beside a stopped guest wins, as with the directory, since QEMU's own migration needs the lock while its source lives.
- Where RBD's node is the top one, with no `raw` above it, each `query-block` still reads the image. A move or a `cont` then waits for a Ceph that hangs, with QEMU's big lock.
- A full pool was tried only on a fake.
- The last release writes no mark there. A VM that it runs is not fenced, and one that comes from it is listed as unfenced until its next move.

**Tests:** [test_fence_on_rbd.py](../../tests/fence/test_fence_on_rbd.py) and [test_libvirt_on_rbd.py](../../tests/libvirt/test_libvirt_on_rbd.py), on Ceph 16 with `profile rbd` rights, and [rbd_mark_test.cc](../../src/vmm/fence/rbd_mark_test.cc).
