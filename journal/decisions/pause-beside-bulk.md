# Why the pause grew with memory, and why a q35 machine loaded slowly

**Problem.** With 255 vCPUs under `virsh`, [the pause at 12 GiB](../measurements/pause-under-qemu.md) was 1.62 times that at 2 GiB, where 1.3 is the limit.
And PostgreSQL's outside client saw a longer gap than under QEMU's own postcopy: 247 ms against 177, by medians of five.

## Where the time went at 12 GiB
`perf record` ran over a whole move of `lab/storm/calm.json`, with the wall clock, and was cut to the pause. That took 124 ms, on 18 cores that both hosts shared.

| threads | CPU in the pause, ms | doing |
| --- | --- | --- |
| The destination's eight bulk lanes | 472 | Over half of it spinning for the core's lock |
| The source's send lanes; its hash pool | 243; 101 | Sending and comparing what was dirty |
| The destination's vCPUs | 81 | Setting APICs, half of it spinning for KVM's mutex |
| The destination's main thread, which loads | 23 | It had 80 ms to wait for |

The same work of QEMU's took three to five times as long as at 2 GiB. No step does more at 12 GiB. There is only a larger backlog, since `virsh` orders postcopy as the second pass begins,
and that was sent during the load, by realtime threads. Linux wakes such a thread on any core that has no other realtime thread, whether that core is idle or not. Two things made it worse:
- **The link had idled for 90 ms.** QEMU took 55 ms to get ready and 30 to save, and hands in no log meanwhile. Scans ran only 8 MiB ahead.
- **Each dirty block was a frame of its own.** KVM's log also marks blocks that were only read, so the hash pool came into use, and its batches were never sent as one frame. The link was 35% busy with eleven cores at work.

## Options
| | pause, ms | faults | |
| --- | --- | --- | --- |
| As it was | 103, 122, 124 | 12, 31, 5 | At 2 GiB: 71, 60 |
| No realtime threads | 65, 63 | 2,284 and 2,564, with a p99 of 21 and 25 ms | This proves the cause. But the backlog then meets the guest, whose late work went from 0.13 s to 0.20. Lost |
| Three bulk lanes | 97, 85 | 605, 5 | Lost |
| Hold bulk back during the load | | | Not run. It would give the second row's faults |
| Send the backlog sooner, and more cheaply | [below](#what-each-change-gains) | | Chosen |

Those are single runs, not in turn, and most are void. The choice has three parts:
1. After an order in mid-pass, scans first find 150 ms of work for the link, for 50 ms at most. A lap is left alone, since it times each stretch by its writer.
2. A batch of bulk from the pool keeps to the bound on bulk by itself, and so may be one frame.
3. The addresses of the vCPUs' clocks and of the virtio rings are gathered as the log starts. Asking 255 running vCPUs took 32 ms just before the stop. A stale hint costs only time.

The first part is bounded, so a VM whose backlog takes seconds still has bulk beside its load. On a real destination that is about three threads among many idle cores, and the source's threads are elsewhere (inferred).

## Where the time went under PostgreSQL
The guest runs under TCG on libvirt's usual q35 machine, with seven root ports. QEMU's own trace timed each section. Most of the load was not reading: QEMU built about 600 views of address spaces, under either mover.
It commits each BAR, a bridge's windows and a device's DMA one by one, and each commit rebuilds the view of every address space. So the cost grows with the square of the devices.

| option | |
| --- | --- |
| One transaction around the whole load | Not tried. A virtio device looks up its rings through its own address space as it loads, and would find the old view |
| **One transaction around each device's configuration** | Chosen: [`PciMappings`](../../src/vmm/qemu/devices/pci_mappings.h). That function looks at no view. It is on for 7.2 and 10.0, and only for our own stream, which never keeps QEMU waiting in mid-device |
| Map the pages of video memory beforehand | Built, and dropped when its test passed without it. With transparent huge pages, reading 256 MiB of zeros takes few faults |

A device now takes 11 to 17 views where it took 24 to 51. After the pause, 100 to 300 ms go on TCG's translating the guest's code anew, under either mover. That is most of the gap, and most of its noise.

## The guest's clock
QEMU reads kvmclock as it saves, and sets that value as the VM starts, so the clock loses all the time between. With few vCPUs that was longer for us.
The destination now adds the time from the start of its load until the VM starts, by its own monotonic clock, up to a second. That is never more than has really passed.
KVM's own way, by the two hosts' wall clocks, would count the carrying too, but a host whose clock is wrong would then make the guest's jump.

## What each change gains
**Each change's own gain was not measured,** and no run had the old and the new programs in turn. [The runs against QEMU's own](../measurements/pause-under-qemu.md#after-those-cures) have all changes together:

| | before | after | limit |
| --- | --- | --- | --- |
| The pause at 12 GiB, to that at 2 GiB | 1.62 | 1.13 | 1.3 |
| PostgreSQL's longest gap, to QEMU's own | 1.40, of five moves each on a busier machine | **1.16, a miss** | 1.0 |

## What stands in the way
Under PostgreSQL our pause is now 66 ms and QEMU's 58, by medians. The rest of both gaps is TCG's, which varies by 100 ms from move to move. One trace of 62 ms had 16 for the save,
12 from there to the destination's load, 18 for the load, and 16 for the handover with libvirt's turn and the disks. QEMU's own sends video memory and ROMs in precopy, loads while it saves, and has no handover.
The copies of the state [are the next step](vcpu-rounds.md#what-is-left). In the lab the source's audit also takes 60 to 130 ms of CPU just as the guest restarts, on cores that the guest shares. Whether that lengthens the gap was not tested.

## Wrong guesses
- **That the source's audit had begun in the pause.** It grows with memory too, but begins only after the move.
- **That the load's page faults were of video memory.** See above.
- **That `handing over` was a round trip.** With slow disks it was QEMU taking them, which [is now a step of its own](blackout-steps.md#steps-within-a-callback).
