# Storms of faults under real QEMU

**Problem.** Every figure of the fault path came from threads that stand in for vCPUs. Real hosts have QEMU's pause, KVM's faults and libvirt's orders,
and nothing said how we stand beside QEMU's own postcopy there. [`./dev bench storm`](../../lab/storm/README.md) does.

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
