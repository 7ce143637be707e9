# A renamed domain got past the fence and the boot guard

**Partly fixed.** Cost: one more attribute on each image file, or omap key on RBD, and one more link in a fence directory. Each is read once, outside the pause, and written at a domain's first run under a name. That falls into the pause if the source has fa98b1fa.

Found by an independent test. After `virsh migrate --dname`, the old definition started at the source on the same RBD image. After a plain move, `domrename` at the source did the same. Both hosts listed a fence.

**Cause.** A VM's key in a mark, its lock, its file in the directory and its record of a departure all went by its name.

**Fix.** The guard finds [a record](namesake-took-a-domains-record.md) and [a running QEMU](host-denied-a-domain-that-it-ran.md) by the UUID. The fence still goes by the present name, and each place also records the name under which a UUID last ran. A start under another name [takes that name's lock too](../../../src/vmm/fence/domain_store.h), and makes its copies stale as it runs. It then holds only its own.

| option | why not |
| --- | --- |
| Key each domain by its UUID, and read the old key too | An adapter of fa98b1fa takes and heeds only the name's lock, so every domain would have lost its fence in a mixed cell |
| Keep both keys, as two places on each image | It doubles the writes in every domain's pause, and halves the history that a mark holds |
| Choose the key in the emulator, before QEMU starts | Only QEMU can reach RBD |
| Keep the key of the domain's *first* name for good | Built twice, and broken twice by testers: see below |

**What failed.** The first fix pinned each UUID to its first name's key, and had the two names trade their keys, so that a new domain could take the old name on a shareable disk. An adapter of fa98b1fa then booted a renamed domain under its present name, and both ran. We had taken that for a cost that an upgrade step could cover. The trade also outlasted the next rename.
The second also took the present name's lock, and gave a newcomer a key from its UUID. But the mark was still under the first name, so across releases a stalled QEMU was never paused, and one saved file was restored twice. A newcomer that started first collided with the renamed domain for good, and one that started later had no lock of its name.
Each of those was a case that fa98b1fa handles. The mistake was to take anything away from the present name. The third fix only adds to what that release does, and is shorter.

**What is left.** Each of these is as with fa98b1fa. A host of that release does not follow a rename. A QEMU reads the record only once, so a boot that waits with `-S` misses a later rename, and a domain that arrived paused under a new name misses a run under the old one. The table holds 32 domains. The third fix's tester showed the boot that waits, and `test_nor_is_one_resumed_that_was_started_paused` is expected to fail. To read the record at each start would cure it, for one more round trip in every pause on RBD.

It showed the paused arrival too, and a boot under the old name on the RBD base of a renamed domain, which is reserved only under a name that has run on it. Those two have no test yet.

That tester also found one case that fa98b1fa handles. Its adapter writes no record, so a new domain that it runs under a renamed one's old name, on a disk that they share, is taken for the renamed one's old copy. The renamed domain is then refused, or makes the other's saved state stale. It takes a rename, a reused name, a shareable disk and a mixed cell, where the old bug took only a rename and ran a VM twice. So the fix stays.

A later tester found a second. With QEMU's own mover and `--dname`, a destination that is killed while it flushes its mark has already made the old name stale, so the paused source refuses to resume. That has no test yet either.

**Tests.** `test_a_domain_on_rbd_is_not_started_under_its_former_name` in [test_libvirt_fence_follows.py](../../../tests/libvirt/test_libvirt_fence_follows.py), `test_the_record_of_a_departure_follows_the_uuid` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py), and the suites `RenamedDomainTest` and `NameTable`.
