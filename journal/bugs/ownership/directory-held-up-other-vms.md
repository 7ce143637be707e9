# The fence's directory held up unrelated starts, and froze a suspend

**Fixed.** Cost: each call on the directory passes to another thread and back.

With the directory on CephFS, one host lost power. The start of an unrelated domain without disks, on a healthy host, then hung for 60 s, until Ceph evicted the dead client. With the MDS stalled, `virsh suspend` hung with the guest frozen, and so did every start.

**Cause.** A VM's first start makes its file, which changes the directory, and so waits for every client that has that cached. And QEMU's main thread made each call itself, even the unlock at a stop, which decides nothing.

**Fix.** [BoundedStore](../../../src/vmm/fence/bounded_store.h) has a thread of its own make the calls.
- A stop waits at most 1 s for its unlock.
- Any other call fails after 30 s, and later ones at once, until the storage answers. Until the lock has first been taken the bound is 120 s: two evacuations took 64 s and needed no word, and a shorter bound would have refused them.
- A file that is known to be missing can refuse nothing. So if making it takes over 1 s, a QEMU goes on whose writable disks all keep a mark, or that has none. Its renewal takes the lock later.
- RBD, for which that directory was mounted, [now needs none](../../decisions/fence-in-rbd.md).

**Weighed, and not built.**
| | |
| --- | --- |
| A folder for each VM | To make the folder changes the shared one just the same, and the last release would not find the file |
| No file for a VM without disks | It is that VM's only fence |
| Going on when even the lookup hangs | The file may be there and locked |
| A bound on image files | The guest and QEMU wait for the same file |

**A hole that this opened.** The file is the only fence of a VM without writable disks. While it was being made, a second boot got in, both on a host that was held up too and on one that was not.
Such a QEMU now also locks one byte of `~locks`, a file that all of them share and that exists already ([CommonLock](../../../src/vmm/fence/common_lock.h)). It goes on without its own file only under that lock. VMs with disks never open the file.

| not chosen | why |
| --- | --- |
| To wait for the VM's file after all | It is safe and takes no code, but brings back the very hang that this page began with |
| To lock the directory itself | NFS and FUSE keep a directory's locks on the client, so it would look sound and exclude nobody |
| To hold the common lock only until the VM's file exists | The other VMM, whose storage is quick, has to hold it too. And a VMM cannot look its file up again while it is making it, since the kernel holds the directory's lock |
| To open the common file for writing, for an exclusive lock | CephFS would have to take a dead writer's rights back first, which is the wait to be avoided. So each VMM takes a shared lock and then looks for another's, as QEMU does |

**What is left.** The first start of a VM whose disks keep no mark still waits for a dead host's eviction. So does the first VM without disks that a directory ever sees, which makes `~locks`.

**Tests.** [test_fence_on_busy_storage.py](../../../tests/fence/test_fence_on_busy_storage.py) and [bounded_store_test.cc](../../../src/vmm/fence/bounded_store_test.cc). They act the stalls out with a preloaded library. The fix was not run on a real CephFS.
