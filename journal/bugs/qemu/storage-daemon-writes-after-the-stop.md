# qemu-storage-daemon finished a read after its queue had stopped

**Fixed.** pageferry's own move of such a disk was never released. QEMU has the same fault by itself.

**How it showed.** [The test of vhost-user](../../../tests/libvirt/test_libvirt_vhost_user.py) failed 2 of 50 runs on crowded cores, which is 2 of about 100 moves. Each time the source's daemon, of QEMU 7.2, said `vu_panic: Error writing eventfd`.
In one, verifying found 64 blocks that the dirty log had missed, which without it would have arrived stale. In the other the guest stopped answering at the destination.

**Cause**, read in QEMU's source.
1. libvhost-user answers `GET_VRING_BASE` at once, with the count of requests that it has *taken*, and closes the queue's eventfds. It does so in 7.2, in 10.0 and in the tree after 11.1. The protocol's text has only since January 2026 said outright that a backend must complete them first.
2. QEMU then syncs vhost's log for the last time, and frees it. A read that ends later writes guest memory, and nobody sees the mark.
3. That request's interrupt goes to the closed eventfd, so the daemon marks the device as broken, and completes no other request.
4. The destination's backend starts behind all requests that were taken, so the guest waits for them for ever.

DPDK 22.11 has its application let go of the device before it answers, so OVS-DPDK's cards are not affected.

**Shown in every run.** The guest has four readers. A throttle of 20 requests a second keeps some of them in flight.

| mover | QEMU and daemon | before | with the cure |
| --- | --- | --- | --- |
| QEMU's own, with no pageferry in the process | 7.2 and 7.2 | The daemon panicked and the guest hung, 3 of 3 | Not cured |
| The same | 10.0 and 7.2 | 3 of 3 | Not cured |
| The same | 10.0 and 10.0 | 3 of 3 | Not cured |
| QEMU's own, with the adapter loaded | 10.0 and 10.0 | The daemon panicked, 3 of 3 | 0 of 3 |
| pageferry | 10.0 and 10.0 | 3 of 3 | 0 of 3, with no block missed |

The tests use the daemon of 7.2, with both movers, and QEMU 7.2 and 10.0. Without the cure all nine new cases failed, one of them by 192 missed blocks. With it, they and the first test each passed 50 runs on six crowded cores.

| option | result |
| --- | --- |
| Leave vhost-user disks to QEMU's mover | No cure, as the table shows. It would also lose verifying |
| Give them the verdict "cannot move" | Safe, but it stops plain use, also with backends that keep to the protocol |
| After the stop, wait until the used ring has reached the base | Not built. By steps 2 and 3 the writes are unlogged, and the ring never gets there. Nor could the guest run on at the source |
| **Drain before the stop** | Chosen. With the vCPUs paused and the queues still running, wait until each used index equals the available index. The log is still on, and the interrupts arrive as usual |

**The cure** is [VhostUserDisks](../../../src/vmm/qemu/devices/vhost_user_disks.h). It acts at every stop, so it also covers QEMU's own mover on an adopted host, and `virsh suspend` before a move.
It kicks each busy queue once, since a vCPU may have been paused just before its own kick.

A backend may never answer, and QEMU's big lock is held meanwhile, so the wait has a bound.

| stop | bound | then |
| --- | --- | --- |
| pageferry's pause | 4 s in all, within the default `pause_timeout` | The adapter has paused only the vCPUs, ahead of `stop`. It resumes them, and the move fails |
| Any other | 30 s for each request | A handler of the run state cannot refuse. It cancels QEMU's migration, and both movers refuse the VM until it has run again |

The first version gave a blackout of 4.5 ms for a guest that had stood still for 4 s, since QEMU had announced no stop. The blackout now begins when the vCPUs are paused.

Testers then found [three faults in the drain](faults-of-the-drain.md).

**Other trials with the cure,** on QEMU 7.2 and 10.0 under TCG. With four vCPUs and four queues, a move failed on stalled storage, and four verified moves followed: all 8 missed no block.
A domain whose daemon had been killed moved without waiting, and its reads went on at the destination, 2 of 2. [The trial with OVS-DPDK](../../decisions/vhost-user.md#evidence) passed again.

**What is left** is as without pageferry.
- A domain that was started before its host was adopted has no adapter.
- If storage stalls for 30 s at a stop and recovers while the VM is still stopped, the daemon panics.

**Not tried:** KVM, an IOMMU, and SPDK. A backend that offers packed rings is trusted to keep to the protocol, since such a ring has no indices in memory. qemu-storage-daemon offers none.

**What we guessed wrong.** QEMU's own mover had passed 100 moves with a fast disk, which made handing over look like a way out. And our first plan was to wait after the stop.
