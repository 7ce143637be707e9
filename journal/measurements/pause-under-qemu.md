# The pause, against QEMU's own postcopy

**Problem.** [Our pause was 1.2 to 2 times QEMU's](storms-under-qemu.md), and grew with the VM. The goal was half of QEMU's, whatever the VM's size.
[vcpu-rounds](../decisions/vcpu-rounds.md) has the cures for vCPUs, each with its own gain, and what may differ on a real host.

## Method
`./dev bench storm lab/storm/calm.json --qemu-without-tls`, with `--vcpus`, `--qemu`, `--disks`, `--memory` and `--thin` as each row says. The guest has 2 GiB of huge pages unless it says otherwise.
Both movers ran under `virsh migrate --postcopy --postcopy-after-precopy`, in turn, three times each, where the goal asked for five. Only pageferry had TLS.
This was 8e4db7d4, on a quiet VM of 32 cores with shadow paging, which both hosts shared. Every read was right.
The *pause* lasts from the last vCPU's leaving the guest until the first enters it. The *whole* pause lasts from the first out until the last in. Times are in ms, and a star marks a void run.

| QEMU | vCPUs | pageferry | QEMU's own | ratio of medians | our worst to its median | must | aim |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10.0 | 255 | 64.5\*, 63.2, 53.0 | 193, 194\*, 229\* | **0.33** | 0.33 | 0.5 | 0.3 |
| | the same, whole | 84.1\*, 80.1, 67.4 | 257, 271\*, 288\* | 0.30 | 0.31 | | |
| | 64 | 31.0, 29.4, 30.7 | 83.9\*, 89.5, 100\* | **0.34** | 0.35 | 0.5 | 0.3 |
| | the same, whole | 36.3, 35.1, 35.5 | 92.6\*, 99.5, 117\* | 0.36 | 0.36 | | |
| | 8 | 22.3, 21.1, 22.9 | 58.5\*, 63.4, 43.4\* | **0.38** | 0.39 | 1.0 | 0.6 |
| | 8, with 64 disks | 162.5, 150.1, 157.0 | 165.0, 152.3, 162.3 | **0.97** | 1.00 | 1.5 | 1.0 |
| 7.2 | 255 | 72.9, 95.6, 103.6 | 211\*, 211\*, 223\* | **0.45** | 0.49 | 0.7 | 0.45 |
| | 64 | 34.6, 40.8, 43.5 | 80.0\*, 88.6\*, 70.0\* | **0.51** | 0.54 | 0.7 | 0.45 |
| | 8 | 24.2, 22.9, 25.3 | 52.8\*, 49.4\*, 52.8\* | **0.46** | 0.48 | 1.0 | 0.6 |

| 255 vCPUs on 10.0 | pageferry | its faults | to our own at 2 GiB | worst | must | aim |
| --- | --- | --- | --- | --- | --- | --- |
| 12 GiB | 102.5, 106.7, 85.8 | 7, 245, 9 | **1.62, a miss** | 1.69 | 1.3 | 1.1 |
| A thin 768 GiB, on small pages | 99.1, 86.9, 82.4 | 4,678, 4,760, 3,939 | **1.38** | 1.57 | 2 | 1.1 |

- **Most of QEMU's runs are void,** so by the benchmark's own rule the rows of 7.2 are not shown, and those of 10.0 without disks rest on one run of QEMU's each. Those single runs give 0.33, 0.34 and 0.35.
  Their reasons were not kept. On a busier machine, every void run of QEMU's was for the link's emulator being late, by 0.3 to 0.6 ms at p99. That rule guards the timing of faults, and so much lateness cannot move a pause of 50 ms or more by much.
- **The miss at 12 GiB** was bulk at realtime priority, which took cores from the load. It [has since been cured](../decisions/pause-beside-bulk.md).
- **With 8 vCPUs, QEMU's pause is mostly memory.** On another machine 18.5 ms of its 34 passed before it read the registers, in which it sends its last pages. Without that it would beat ours.
- **The guest's TSC lost 0.0 ms** in every run of either mover. That says little: this KVM lets the TSC run through a pause. kvmclock was not measured.
  It is read at the save and set at the start, as in QEMU's own migration, so it loses the steps from `carry` to `handover`. With 255 vCPUs those were 38 to 46 ms against QEMU's 124.
  With 8 they were 15 to 17 against 12 to 13, so there the guest's clock loses about 4 ms **more** than under QEMU (both inferred from the steps, on a busy machine).
- **PostgreSQL's longest gap is not shown.** `./dev bench libvirt --postgresql` has run only at a load of 140: 688 and 560 ms, against QEMU's 336 and 655. Its guest runs under TCG here, where none of the cures for vCPUs applies.

## After those cures
The same commands ran on a quiet VM of 32 cores, three times each in turn, with the changes of [pause-beside-bulk](../decisions/pause-beside-bulk.md). All of QEMU's runs of the storm were void, for a late emulator of the link.

| QEMU 10, ms | pageferry | QEMU's own | ratio of medians | must |
| --- | --- | --- | --- | --- |
| The pause, 255 vCPUs, 2 GiB | 49.0, 53.5, 55.5\* | 189\*, 192\*, 224\* | 0.28 | 0.5 |
| The same at 12 GiB | 65.6\*, 56.7, 60.7\* | | **1.13** of our own at 2 GiB | 1.3 |
| The pause, 8 vCPUs | 25.7, 25.1, 24.5\* | 23.9\*, 61.1\*, 54.1\* | 0.46 | 1.0 |
| What kvmclock lost, 255 vCPUs | 10.1, 8.9, 14.3\* | 89.5\*, 99.1\*, 113\* | **0.10** | 1.0 |
| The same with 8 | 4.4, 3.6, 4.7\* | 12.9\*, 12.2\*, 11.8\* | **0.36** | 1.0 |
| PostgreSQL's longest gap: medians of three batches of seven moves | 183, 213, 253 | 202, 188, 186 | **1.16, a miss**: 220 against 190, of all 21 | 1.0 |
| The worst of each batch | 236, 270, 288 | 212, 236, 266 | | |

With 64 raw disks and 500 µs added to each call, one pair on a loaded machine had 787 against 573, before these cures. That is 1.37, where an earlier pair had 1.56, so the limit of 1.5 is not shown either way.
About 480 ms of both is QEMU's own letting go of the disks and taking them, one after another, under its big lock. RBD was not timed again.

## Under faults
- The storm's guest, with 64 vCPUs under KVM, QEMU 10 and libvirt 11, made 100 moves in 131 tries, at aef137ca. Within 30 ms of each stop came an abort, the death of either agent, a reset of all connections, or nothing.
  After each try the guest checked every byte, and it never ran twice. [The script](pause-under-qemu-shuttle.patch) is no part of the lab. Its first run stopped at move 13 for a mistake of its own: it took a virsh that failed after the handover to mean that the VM had stayed.
- `./dev chaos libvirt --vcpus 16` runs Linux under TCG, so it does not reach the shared rounds. It made **57 of its 100 moves**, at aef137ca, with no wrong byte, second run or loss, and two failures:
  - A move with `--suspend` whose source's libvirtd was killed left both copies paused, [as the guide says](../../src/vmm/libvirt/README.md#paused-domains). The referee should then have chosen one, but was looking for an older text of the destination's wait. That is mended.
  - At a load of 300 on 32 cores, QEMU's own live snapshot had not converged after 1,156 passes, and the lab gave up on the whole run.
- At 4c18672f, the same command with `--seed 64` made **all 100 moves** in 142 tries with no failure, at loads of 100 to 500. That is before the cures above.
