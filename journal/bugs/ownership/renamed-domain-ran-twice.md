# A renamed domain got past the fence and the boot guard

**Fixed.** Cost: one more attribute on each image file, or omap key on RBD, and one more link in a fence directory. It is read once for each place, outside the pause. A renamed domain takes two locks. With a host that still has fa98b1fa it shares only the lock, and not the mark, so a stale copy there goes unnoticed.

Found by an independent test. After `virsh migrate --dname`, the old definition started at the source on the same RBD image. After a plain move, `domrename` at the source did the same. Both hosts listed a fence.

**Cause.** A VM's key in a mark, its lock, its file in the directory and its record of a departure all went by its name.

**Fix.** The guard finds [a record](namesake-took-a-domains-record.md) and [a running QEMU](host-denied-a-domain-that-it-ran.md) by the UUID. The fence keeps, at each place, the key that a UUID first had there, and [uses that](../../../src/vmm/fence/pinned_store.h) under any later name.

| option | why not |
| --- | --- |
| Key each domain by its UUID, and read the old key too | An adapter of fa98b1fa takes and heeds only the name's lock, so every domain would have lost its fence in a mixed cell |
| Keep both keys, as two places on each image | It needs no table, but doubles the writes in every domain's pause, and halves the history that a mark holds |
| Choose the key in the emulator, before QEMU starts | Only QEMU can reach RBD |
| One key for the whole fence, from the first image that has one | The directory is locked before any image is open, and a plugged image may have another |

**From the other side.** To rename a domain and give its old name to a new one is common. On a shareable disk the two would then have had one key, and the new one would have been refused. So the table also has each domain's latest name, and a newcomer gets a key from its UUID while its name's key is in use.

**Two bugs in the first fix,** which its tester found, and which fa98b1fa does not have. A renamed domain held only its first name's lock, so an adapter of fa98b1fa booted it under its present name, and both ran. We had taken that for a cost that an upgrade step could cover. And the two names traded their keys for good, which after a second rename admitted one boot and refused another. The present name's lock is now taken too, which made the trade needless.

**What is left.** The table holds 32 rows, so a disk that more domains have used forgets the oldest. A domain is pinned when today's adapter first opens its disks, so a rename before that is not followed.

**Tests.** `test_a_domain_on_rbd_is_not_started_under_its_former_name` in [test_libvirt_fence_follows.py](../../../tests/libvirt/test_libvirt_fence_follows.py), `test_the_record_of_a_departure_follows_the_uuid` in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py), and the suites `RenamedDomainTest` and `KeyTable`.
