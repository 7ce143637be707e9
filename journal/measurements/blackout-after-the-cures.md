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
