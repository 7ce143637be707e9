# A domain with vhost-user moves whole

**Problem.** Every VM on an OVS-DPDK host went by QEMU's own migration. Its backend maps guest memory in another process, where our userfaultfd traps nothing and whose stores QEMU does not see.

**Choice.** pageferry carries a domain's vhost-user cards and disks, in moves that are whole before the VM runs.

| danger | what prevents it |
| --- | --- |
| The backend's writes are missed in precopy | It marks them in vhost's log, which QEMU merges into the bitmap that we read. QEMU refuses any migration if a backend keeps no log, and the verdict then says so |
| Its last writes are missed | QEMU's `stop` stops the rings and merges their log, and the last scan comes after that |
| A disk's request ends after the stop | The adapter [drains the queues](../bugs/qemu/storage-daemon-writes-after-the-stop.md) before they stop |
| It hangs up, and QEMU drops its log | [That voids the log](../bugs/qemu/backend-restart-lost-its-log.md), under either mover |
| A disk's backend connects in the pause | [The disk hears of that only once the VM runs](../bugs/qemu/backend-connected-in-the-pause.md) |
| It reads a page that has yet to arrive | The source forbids postcopy. The destination holds libvirt's `cont`, and so the rings, until its agent says that the move has completed |
| The search for other writers turns the log off | With vhost-user, it passes over the processes at the other ends of QEMU's sockets |

| postcopy | why not |
| --- | --- |
| Through the backend's own userfaultfd | In a trial with OVS 3.1 it read a stale page that precopy had left in the file, with no trap. Registering the range again for minor faults mended that. But one fault that was held for 1 s silenced another VM on that polling thread for 1.007 s |
| Refuse libvirt's order | A busy guest under Nova would stay in precopy until Nova's timeout |
| **Take the order as leave to slow the guest** | Chosen. The move ends, and the pause keeps to the allowed downtime |

**What it rests on.** A backend whose log misses a write corrupts the guest under either mover. `libvirt.verify_one_in` finds that, and only pageferry has it.

## Evidence
Both had the lab's Linux guest of 256 MiB, under TCG with QEMU 7.2 and libvirt 9.0, on crowded cores.

| backend | traffic | moves | result |
| --- | --- | --- | --- |
| qemu-storage-daemon | The guest reads its disk into memory, and checks what it reads | 2 in each run of [the test](../../tests/libvirt/test_libvirt_vhost_user.py), both verified | No block missed |
| OVS-DPDK 3.1, in [one trial](vhost-user.patch) | A client of Redis, and 47,000 UDP packets of 1,360 bytes | 8, of which 4 were verified | No block missed, and all 8 audits were clean |
| The same, after the adapter began to drain disks | The same, with 64,000 packets | 8, of which 4 were verified | The same |

**Not tried:** KVM, a card with several queues, packed rings, and a real switch that restarts in mid-move. The trial's guest ran without MSI-X: with it, QEMU 7.2 under TCG crashes as the card starts, also without pageferry.
