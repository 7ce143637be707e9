# What the cures of the fence, the switchover and the disks add to the blackout

17adea34 and 0f3a64f0 were timed in turn, three times each, on 32 cores of an AMD EPYC that ran nothing else. A run moves one small VM 11 times between two agents over loopback.
The figures are each run's median blackout in ms, as the destination tells it, and then the worst of all 33 moves. QEMU is 7.2, with q35, VGA, a network card and 16 MiB.

| VM | 17adea34 | worst | 0f3a64f0 | worst |
| --- | --- | --- | --- | --- |
| QEMU, 4 vCPUs under TCG | 17.6, 15.2, 16.2 | 20.7 | 22.1, 21.1, 21.0 | 27.0 |
| The same with a qcow2 | 20.6, 20.2, 20.8 | 23.4 | 24.0, 24.1, 25.1 | 29.0 |
| QEMU, 64 vCPUs under KVM, with a qcow2 | 68.8, 62.8, 63.2 | 76.6 | 65.5, 66.3, 65.8 | 74.7 |
| The stand-in guest, without a fence | 2.2, 2.0, 2.1 | 2.7 | 2.0, 2.2, 2.1 | 3.1 |
| The same with the fence's directory | 3.4, 3.4, 3.6 | 4.6 | 3.3, 3.6, 3.9 | 4.2 |
| The same with a mark on an image | 2.4, 2.4, 2.4 | 2.8 | 2.5, 2.9, 2.8 | 4.0 |

So [stopping the guest before QEMU's save](../decisions/stop-before-the-save.md) costs about 5 ms under TCG, and the fence's flush about 0.4 ms.

**Not measured.** The marks and images were on a local disk. On network storage each write, flush and look at an image is a round trip. Nor was a domain under libvirt timed, or each cure alone. No cure touches the path of a fault.

## After more cures, on 57bca516
The same method, with a virtio card. Since 0f3a64f0 the fence writes once more before the pause, the saved state is kept before it is marked, and [the hold for others' faults](../bugs/transfer/several-sources-on-a-slowed-link.md) has changed.

| VM | 17adea34 | worst | 57bca516 | worst |
| --- | --- | --- | --- | --- |
| QEMU, 4 vCPUs under TCG | 14.9, 17.7, 17.0 | 24.9 | 21.3, 20.3, 22.0 | 29.3 |
| The same with a qcow2 | 19.3, 20.1, 19.1 | 27.4 | 23.1, 24.6, 26.1 | 28.7 |
| QEMU, 64 vCPUs under KVM, with a qcow2 | 61.4, 65.4, 60.3 | 70.5 | 63.5, 67.7, 73.3 | 81.4 |
| The stand-in guest, without a fence | 2.0, 2.0, 2.2 | 6.9 | 2.0, 2.3, 2.3 | 6.4 |
| The same with the fence's directory | 3.1, 3.7, 2.9 | 5.2 | 3.9, 4.3, 4.5 | 6.6 |
| The same with a mark on an image | 2.1, 2.1, 2.1 | 4.3 | 2.6, 2.6, 3.1 | 6.7 |

So all cures together cost QEMU about 5 ms under TCG and 2 to 13 ms under KVM, a directory about 1 ms, and an image 0.5 to 1 ms.

| the faults' p99 in ms | 17adea34 | 57bca516 |
| --- | --- | --- |
| `busy-2m` | 3.2, 3.7, 3.2 | 3.5 (void), 3.3, 4.2 |
| `packet-three-sources`, its worst VM | 5.5, 4.1, 7.7 (void) | 7.4 (void), 4.2, 4.9 |

Steal or a late emulator voided those three, and the rest show no difference beyond their noise. Neither scenario has a slowed link. Domains, UEFI and network storage were again not timed.

## After the cures of lanes, images and equal states, on b6700620
The same method. Since 57bca516 each stop looks at QEMU's jobs and exports, an image with lazy refcounts is locked in the pause, and a source's lane reads at most 32 frames in a turn.

| VM | 17adea34 | worst | b6700620 | worst |
| --- | --- | --- | --- | --- |
| QEMU, 4 vCPUs under TCG | 15.0, 14.5, 16.8 | 21.8 | 18.9, 20.8, 21.2 | 23.4 |
| The same with a qcow2 | 18.8, 18.5, 19.0 | 23.8 | 22.5, 24.7, 24.2 | 27.9 |
| The same with lazy refcounts | 18.4, 18.9, 18.3 | 21.5 | 22.8, 25.8, 26.7 | 31.7 |
| QEMU, 64 vCPUs under KVM, with a qcow2 | 59.3, 62.5, 64.9 | 71.6 | 66.4, 67.9, 68.9 | 78.6 |

| | 17adea34 | b6700620 |
| --- | --- | --- |
| `busy-2m`, 1,620 to 1,877 faults: p99 in ms | 3.4, 3.3, 3.7 | 3.4, 3.5 (void), 3.9 (void) |
| Its slowest | 6.0, 4.4, 5.3 | 12.9, 14.9 (void), 7.0 (void) |
| Its total, in s | 12.5, 12.6, 12.7 | 12.7, 12.9, 12.7 |
| `storm-2m`, 1,135 to 1,202 faults: p99 in ms | 197, 192, 196 | 200, 198, 195 |
| Its total, in s | 3.15, 3.17, 3.18 | 3.18, 3.20, 3.21 |

All cures together still cost QEMU about 5 ms, or 4 to 8 with lazy refcounts, and a move takes about 1% longer. The p99 is within its noise.
The slowest fault of `busy-2m` was worse in all three pairs, and we suspected the lanes' aging. That was noise: ten more runs each of 17adea34 and 83201aee, in turn by twos and none void, gave these medians and ranges.

| `busy-2m`, in ms | 17adea34 | 83201aee |
| --- | --- | --- |
| The faults' p99 | 3.4 (3.1 to 3.6) | 3.4 (3.2 to 4.0) |
| The slowest | 7.3 (5.4 to 26.7) | 5.9 (4.4 to 9.6) |

## With libvirt too, on c799dd65
The same method. Since b6700620 each local base is watched in the pause, QEMU keeps the fence's lock until the save, and libvirt hears of the save only once the state is kept. The domain is a Linux of 256 MiB under TCG, moved by `virsh migrate --p2p`.

| VM | 17adea34 | worst | c799dd65 | worst |
| --- | --- | --- | --- | --- |
| QEMU, 4 vCPUs under TCG | 18.7, 18.3, 18.7 | 23.9 | 23.1, 23.8, 24.5 | 30.3 |
| The same with a qcow2 | 23.1, 25.0, 20.9 | 28.6 | 30.6, 27.7, 28.4 | 34.4 |
| The same on a base | 22.8, 28.7, 21.3 | 36.4 | 30.1, 30.0, 29.6 | 35.0 |
| QEMU, 64 vCPUs under KVM, with a qcow2 | 70.8, 77.4, 69.4 | 90.8 | 72.4, 72.2, 74.3 | 84.5 |
| A domain | 66.8, 59.6, 61.7 | 76.6 | 65.9, 66.3, 68.4 | 79.5 |

By the medians, all cures together cost 5 ms, 7 on a base, 2 under KVM and 5 for a domain. The last two are within the release's range. A domain with checkpoints, UEFI and network storage were not timed.

## On 691c6131
Since c799dd65 a destination starts the fence's thread in the blackout for any writable disk. This machine was noisier: its cores waited 6 to 47 s for their host in each run.

| VM | 17adea34 | worst | 691c6131 | worst |
| --- | --- | --- | --- | --- |
| QEMU, 4 vCPUs under TCG | 24.4, 21.3, 19.7 | 31.8 | 30.4, 25.9, 28.7 | 35.4 |
| The same with a qcow2 | 27.3, 27.7, 25.6 | 38.0 | 34.1, 31.0, 42.3 | 44.7 |
| The same on a base | 27.5, 28.2, 26.9 | 34.7 | 36.3, 33.2, 36.3 | 39.9 |
| QEMU, 64 vCPUs under KVM, with a qcow2 | 90.4, 87.7, 76.4 | 182.9 | 92.6, 84.7, 86.0 | 117.9 |
| A domain | 75.8, 69.7, 72.7 | 87.3 | 104.4, 82.0, 77.3 | 134.1 |

By the medians that is 7 to 9 ms more, and nothing under KVM. The noise hides whether the thread is part of the rise.
