# A renamed domain got past the fence and the boot guard

**Fixed.** Cost: one more attribute on each image file, or omap key on RBD, and one more link in a fence directory. Each is read once, outside the pause, and written at a domain's first run under a name. That falls into the pause if the source has fa98b1fa.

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

**The fourth fix,** for five finds of the third's testers. The first two were worse than fa98b1fa.

| find | cure | cost |
| --- | --- | --- |
| fa98b1fa's adapter writes no record. So a new domain that it ran under a renamed one's old name, on a disk that they share, was taken for the renamed one | That adapter does note the time of each boot in the mark, and a move notes none. On a shareable disk the record now keeps that time. If the mark has another, a VMM without records has come since, and the old name is not followed there | 4 bytes in each row, and one more write at a boot on a shareable disk |
| With QEMU's own mover and `--dname`, a destination that was killed in a hung flush had already made the old name stale | The old name's mark is first written back as it is and flushed, on every disk. It is made stale last of all | One more write and flush in the pause of a rename |
| A boot that waited with `-S` missed a later run under another name | A boot reads the record at each start. A destination does so only while the record has another name or none, so an ordinary pause has no more round trips | One read at a boot's `cont` |
| A copy that had arrived paused under a new name missed a run under any other | It keeps the former name's mark as of its own entry, and is stale once that has gained a run or the record has changed | None |
| A boot under the old name wrote the RBD base of a renamed domain | [A base is reserved by the UUID](boot-on-an-rbd-base.md) | See there |

The test of the paused arrival found one more bug: a domain that is not attached had named no disks as it arrived, and so got no entry before its `cont`. It now names them.

| not chosen | why |
| --- | --- |
| To write no record on a shareable disk | QEMU's own locks do not guard such a disk, so a rename would run a domain twice just there |
| To go by the time on every disk | The domain itself, booted by fa98b1fa, would no longer be followed. On a disk that is not shared, whoever writes it is a rival |
| To make the old name stale after the guest has started | It never strands the source. But a destination that dies in between has written the disk, and libvirt then resumes the source on it |
| To list every name with a fresh copy in the record | A link in the directory has no lock and no compare-and-swap |

**What is left.** A host of fa98b1fa follows no rename. Once it has booted either domain under the old name, or received it by QEMU's own migration, a shareable disk follows none either: the bytes on the storage are the same for both domains. The domain's other disks and a fence directory still do. The table holds 32 domains.
A destination that dies between its very last write and the guest's start still strands its source, exactly as it does without `--dname`. [No fix is possible](half-a-mark.md) for that.

**Tests.** The first five of [test_libvirt_fence_follows.py](../../../tests/libvirt/test_libvirt_fence_follows.py), `test_the_record_of_a_departure_follows_the_uuid` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py), and the suites `RenamedDomainTest`, `ReusedNameTest` and `NameTable`.
