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

**What is left.** The first start of a VM whose disks keep no mark still waits for a dead host's eviction. A VM without disks can be booted twice while its file is being made.

**Tests.** [test_fence_on_busy_storage.py](../../../tests/fence/test_fence_on_busy_storage.py) and [bounded_store_test.cc](../../../src/vmm/fence/bounded_store_test.cc). They act the stalls out with a preloaded library. The fix was not run on a real CephFS.
