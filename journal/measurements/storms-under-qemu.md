# Storms of faults under real QEMU

**Problem.** Every figure of the fault path came from threads that stand in for vCPUs. Real hosts have QEMU's pause, KVM's faults and libvirt's orders,
and nothing said how we stand beside QEMU's own postcopy there. [`./dev bench storm`](../../lab/storm/README.md) does.

## Before any work on the fault path
7e9312a2, on quiet VMs of 32 cores without VAES and with shadow paging. Every read was right, and no run was void. Each cell has the lowest and the highest run.
At 12 GiB a run of QEMU's takes five minutes, so it has one. The runs at 2 GiB took turns.

| load | mover | runs | p99, ms | faults | slowest, ms | late, s | pause, ms | total, s | cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm, 12 GiB, 255 vCPUs | pageferry | 4 | 1.6 to 2.9 | **8 to 13** | 1.6 to 2.9 | 0.38 to 0.47 | **344 to 396** | 7.5 to 7.9 | 3.2/2.7 |
| | QEMU | 1 | 6,057 | 8,892 | 9,486 | 143 | 180 | 284 | 1.0/0.7 |
| the same on 2 GiB | pageferry | 3 | 0.5 to 3.0 | **1 to 13** | 0.5 to 3.0 | 0.24 to 0.29 | **197 to 221** | 3.0 to 3.1 | 1.3/1.3 |
| | QEMU | 3 | 4,421 to 4,831 | 3,259 to 3,551 | 5,974 to 7,485 | 24 to 25 | 162 to 177 | 47 to 51 | 1.0/0.7 |
| the same on 12 GiB, 32 vCPUs | pageferry | 1 | 2.8 | 3,254 | 9.2 | 0.08 | 76 | 6.8 | 3.6/2.7 |
| outrun, 12 GiB, 37 vCPUs | pageferry | 4 | 26 to 30 | 5,432 to 6,038 | 30 to 34 | 3.5 to 4.0 | **55 to 82** | 8.6 to 9.5 | 3.7/3.1 |
| | QEMU | 1 | 991 | 7,119 | 5,138 | 139 | 40 | 284 | 1.0/0.7 |
| the same on 2 GiB | pageferry | 3 | 27 to 28 | 807 to 874 | 28 to 32 | 0.76 to 0.79 | **60 to 82** | 2.5 to 2.6 | 2.0/1.9 |
| | QEMU | 3 | 917 to 1,034 | 1,396 to 1,406 | 1,976 to 12,073 | 25 | 32 to 39 | 49 to 52 | 1.0/0.7 |

- **The pause misses its must in every case**, at 1.2 to 2 times QEMU's by the medians. It grows with vCPUs, and with 255 of them also with memory. Its cause was not looked for.
- **With 255 vCPUs, thin-storm has no storm.** The 200 MB that precopy leaves take 70 ms on the link, and cross during the pause. The agents counted no fault in the one run
  in which we looked, so the guest's dozen are noise. That p99 says nothing of the fault path. A pause as short as QEMU's would hide the storm too: it takes heavier writers, or fewer vCPUs.
- **The p99 and the late queries are a thirtieth of QEMU's or less, but that is easily done here.** QEMU's postcopy has one thread, which was always busy and moved 0.75 Gbit.
  In the lab that thread also pays for the bridge and for the link's end of TCP, so a real host should be kinder to it. Its multifd gets 3.5 Gbit a channel under TLS over bare loopback.
  Judge a change by pageferry's own figures.
- outrun's p99 is the stand-in's: 32 vCPUs that each wait for a whole page. The guest and the agent agreed on it, at 25.8 and 26.2 ms. Its postcopy lasts 3.5 s and not about 1, since the
  order comes after one pass, by when the loader has rewritten nearly everything.

## The pause, step by step
7195d8a3 left QEMU's JSON description out of the state. The rows before it, and QEMU's own, are single runs on quiet machines. Those of aac25920 are two runs on
[machine A and one on B](against-the-release.md#method), all right and none void. **The rows did not take turns on one machine.** Times are in ms, and a 0 is under 0.5.

| load | mover | pause | `vmm_pause` | `vmm_save` | `pause_command` | `sending_state` | `load_queued` | `vmm_load` | `manager` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm, 2 GiB | before | 208 | 78 | 7 | 8 | 5 | 5 | 98 | |
| | aac25920 | 153, 171, 155 | 52, 50, 48 | 2, 2, 3 | 3, 2, 3 | 2, 2, 1 | 2, 2, 2 | 86, 105, 90 | 3, 4, 3 |
| thin-storm, 12 GiB | before | 354 | 78 | 7 | 8 | 5 | 6 | 242 | |
| | aac25920 | 247, 328, 330 | 54, 53, 60 | 2, 3, 2 | 3, 3, 3 | 2, 1, 1 | 2, 1, 3 | 170, 248, 252 | 5, 13, 4 |
| thin-storm, 1 GiB | QEMU | 145 | 21 | 37 | | | | 82 | |
| outrun, 2 GiB | before | 56 | 17 | 2 | 3 | 1 | 2 | 23 | |
| | aac25920 | 56, 56, 50 | 13, 14, 14 | 0, 0, 1 | 1, 3, 2 | 1, 1, 1 | 1, 1, 2 | 21, 22, 24 | 14, 10, 5 |
| outrun, 512 MiB | QEMU | 37 | | | | | | | |

- **The pause still misses its must.** With 255 vCPUs the steps before the load are about 40 ms shorter. That brings thin-storm on 2 GiB level with QEMU's 162 to 177 ms above,
  but on 12 GiB it is 1.8 times QEMU's 180. outrun has not changed, at 1.5 times.
- The load is the largest step. A trace on a crowded machine showed it to be three serial rounds of waits for each vCPU's thread. Why it grows with memory is unknown.
- outrun's p99 under QEMU is still 27 ms, though the stand-in's has fallen to 9.

| the same runs of aac25920 | p99, ms | faults | slowest, ms | late, s | total, s | cores, median |
| --- | --- | --- | --- | --- | --- | --- |
| thin-storm, 2 GiB | -, -, 0.5 | 0, 0, 2 | -, -, 0.5 | 0.20, 0.21, 0.21 | 3.1, 3.3, 2.9 | 1.1/1.2 |
| thin-storm, 12 GiB | 7.6, 0.9, 1.6 | about 1,020, 12, 12 | 16.2, 0.9, 1.6 | 0.33, 0.37, 0.38 | 7.0, 7.2, 7.1 | 2.9/2.6 |
| outrun, 2 GiB | 27.6, 27.4, 27.4 | about 1,130, 1,050, 1,030 | 29, 31, 34 | 0.74, 0.76, 0.76 | 2.4, 2.6, 2.6 | 1.8/1.8 |

## What the guest needed
The test machines' KVM runs user mode natively and emulates the kernel's, at about a microsecond an instruction. So the guest has no kernel.

| need | options | what was chosen, and why |
| --- | --- | --- |
| 255 vCPUs on 28 cores must sleep between operations | spin; `int` to a handler that halts; an invalid instruction to the same handler | Spinning would time the host's scheduler. `int` from user mode shut the guest down. `ud2` works, and an operation with its nap costs about 55 µs |
| Some groups begin at the switchover | the harness writes to the destination's memory; a device that differs between the hosts; KVM's flag that the guest was stopped | A write would race with the mover, and a device would change the domain. The flag is what Linux uses, and costs one clock page |
| Every read is checked | the truth in a file outside, as for the stand-in; versions in the guest | Stock QEMU would move or refuse shared memory. So versions move too, and their sum is held against the writes, in case a unit and its version go stale together |
| A fault is told from a load | the thread's count of faults; a threshold | The guest has no such count. At the link's round trip, quick local faults cannot dilute the p99 |

## Traps
- **libvirt gives QEMU all cores**, whatever its own affinity. 255 vCPUs that needed nine cores were on time on what we took for five. The domain now has a `cpuset`,
  which also keeps `./dev bench libvirt` off the link's cores.
- **QEMU 10.0 refuses the certificates of `pageferry certs`** for its own TLS, since their keys may not encipher. The benchmark signs others.
- libvirt probes the destination's QEMU on first use, which would count as part of the move. That is now done before.
- A touch that spanned the pause was at first counted as a fault of that length.
