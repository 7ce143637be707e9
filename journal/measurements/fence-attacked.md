# An independent test of the fence and the guards on boots

**Problem.** [The fence](../decisions/fence.md) is on by default, so it must neither let a stale copy run nor stop a sound one. Its own tests were written with it.

**Method.** Someone who wrote none of it read the code for places to push, and then made the mistakes of operators, supervisors and failover software on real processes: the stand-in guest, QEMU 7.2 and libvirt 9.0.
The storage was a local file system, with faults injected by [troubled_storage.c](../../lab/rig/troubled_storage.c). No network file system, SELinux or AppArmor was tried, and no latency was measured.

**Result.** The rule for staleness held, and no mark called a sound copy stale. The worst finds came from the waiting that the fence had added: storage that hung at one host could lose or strand the VM. Those are cured.
Random faults met none of the finds.

## What was found
Each was reproduced, and each cure was checked by the same tester.

| harm | how | cause | state |
| --- | --- | --- | --- |
| The only copy is lost | The destination's storage hangs after the handover, and an operator kills that VMM. The same at a source that is about to resume | The ledger said that the VM had run before the fence was asked | Cured: the note follows the mark |
| The VM stands still | Only the destination's storage hangs, as it looks at the mark. A cancel at the source is refused for as long | A look took the VM's lock | Cured: it takes none |
| The VM stands still | Anyone holds that lock for 4 s. The move ends `STILL PAUSED`, and stays so once the lock has gone | Each refusal used up one of eight retries | Cured: a fresh copy waits |
| A boot is refused | A VMM locks the whole of its own image | That was taken for another VMM's lock | Cured |
| Runs twice, without a fence | A domain's source is killed in postcopy, and started again | The guard passed over domains | Cured |
| A stale copy runs | One host cannot lock the storage | It did not read the mark either | Cured |
| A false document | Storage hangs before the pause. The VM runs on, but the move stays open until the storage is back | The resume waits behind the pause | The document says so now |
| Runs twice, without a fence | After the handover the source's VMM and keeper both die, or the host reboots, and the VM is booted there | Nothing is left that shows where the VM lives | [Cured after this test](../bugs/ownership/restart-after-the-handover.md), where the destination answers. A first cure was taken back, since it kept a VM down that both hosts had lost |
| Runs twice, without a fence | A supervisor keeps trying after the move, until the VM moves on to a third host or the source's agent restarts | The source asks only the first destination, and remembers that only while it runs | The restart was cured after this test. The rest is [a known issue](../../docs/known-issues.md) |
| A copy runs on a changed disk | In the pause, the image is used by a plain QEMU, by the released adapter, under another name, by hot-plug, or for a paused revert to a snapshot | None of them leaves a mark | [A known issue](../../docs/known-issues.md). The second applies to every host that has yet to be upgraded. The hot-plug was cured after this test |

## What held
- **Across versions.** A true and a wrong `take-over`, `take-back`, `retry` and `retry --to`, with today's library and 7d03e6b5's agent at either end or both: 24 of 24. A restart after the handover is refused with the released library, and after an upgrade in mid-move.
- **Disks.** They are marked behind `-blockdev`, LUKS, a throttle, a raw offset, SCSI, IDE and a link. A clone with the attribute runs beside the paused VM. QEMU itself will not resume on an image that was renamed.
- **A domain's life.** Block migration there and back, two restores of one saved file, and paused moves. With a directory, also postcopy, snapshots, QEMU's own migration and a crash.
- **Rightful boots.** A VM that has come back, and a domain that was lost in postcopy, has moved or has stayed, can all be started.
- **The cures.** A destination that waited for storage and then ran is known to have run, under both agents and through a restart.

## Under random faults
[The histories](../../lab/histories/README.md) ran on fresh seeds, on four cores of a crowded machine, and none had a breach. The rescues are episodes among three hosts, in which things are killed around the pause and an operator follows `status`.
One run of them had no fence, one had a directory, and one also mixed in 7d03e6b5.

| when | agents | libvirt | qemu | rescues |
| --- | --- | --- | --- | --- |
| Before the cures | 101 moves, seed 388969650 | 17, seed 554122432 | 29, seed 5629261 | 138, with 369 faults and 34 retries |
| With `core/ownership` and the first cures | 140, seed 618916447 | 20, seed 139103757 | 23, seed 471686603 | 107, with 316 faults and 27 retries |
| With all the cures | 42, seed 787537536 | 10, seed 648945061 | 12, seed 110236015 | Not run |

The rescues' judge doubted two losses, both decided by 7d03e6b5's agent with its library. In one the script abandoned the VM, and in the other the VMM was killed some 2 ms after it had told of its save.
These runs are short, and none of them troubles the shared storage. A history that does would be the next thing to build.
