# All vCPUs at once, in place of QEMU's six rounds

**Problem.** Under real QEMU our pause was longer than QEMU's own, and grew with the vCPUs: by `virsh` on QEMU 10, 233 ms against 152 with 255 of them, and 68 against 61 with 64.
Our benchmark hid some of that, since it went by QEMU's run state, which leaves out the last round over the vCPUs and their start.

**How we knew.** A library that is preloaded into both QEMUs times each call to KVM, under either mover. It is now part of [`./dev bench storm`](../../lab/storm/README.md#the-steps-of-the-pause).
The calls themselves added up to 41 ms. The rest was waiting. QEMU goes round its vCPUs six times: for their TSCs, to read the registers, to mark them before the load, to set the APICs,
to write the registers, and to tell each clock of the pause. Each time it wakes one thread, waits for it, and only then turns to the next. That costs 45 to 250 µs a vCPU a round, by how dear a wake-up is on the machine.

**Choice.** [`VcpuRounds`](../../src/vmm/qemu/devices/vcpu_rounds.h) has the thread of a stopped vCPU sleep on a futex of ours, and not on QEMU's condition. There it can be given a job without the big lock.
- The three rounds that carry state are run by all vCPUs at once. Each does its own part, on its own thread, by QEMU's own function. The thread that wanted the round keeps the big lock meanwhile.
- In the three rounds of one small call, the vCPU sleeps on, and the waiting thread makes the call.
- As they stop and start, vCPUs spin for the big lock, for 10 ms at most.

A vCPU that is not parked at that moment goes QEMU's way, so each shortcut can fail alone.

## Options
| option | verdict |
| --- | --- |
| The waiting thread does all of a vCPU's work, and three helpers share the registers and APICs | The prototype: 56 ms where QEMU took 152. Its helpers had to fake the big lock by a hook. And they write registers from a foreign thread: before Linux 6.2, KVM binds a guest's performance counters to the thread that sets their MSRs (from memory of the source, not tried) |
| **Each vCPU's own thread, all at once** | Chosen. A parked thread already counts as holding the big lock, has `current_cpu` set, and is on its own core. We expected 255 wake-ups to cost more than four helpers. But they wake each other, and a round takes 1.0 to 1.3 ms, where the helpers took 2 |
| Read the registers at the stop, with the TSCs | Wrong. The disks are drained after that, and the interrupts of their last requests would be missing from the APICs |
| Replace QEMU's save and load of vCPUs by our own | Not tried. It would have to follow every MSR of every release |
| Stream the state, so that the load begins during the save | Not built: see [below](#what-is-left) |

## What each change gains
255 vCPUs, QEMU 10, `virsh`, `lab/storm/calm.json` with 512 MiB, in ms. Both hosts shared 18 cores of a machine whose other cores were busy, and the link's emulator was late in most runs, which makes them void as benchmarks.
Each row ran in turn with the build that lacks only that change. The rows are of different minutes, so they do not add up exactly.

| change | step | without | with | pause without | pause with |
| --- | --- | --- | --- | --- | --- |
| Parking, with the clock's calls made by the waiter (one run without, with 1 GiB, not in turn) | `clocks`; `notify` | 74; 33 | 11, 12; 7, 8 | 330 | 139, 133 |
| Registers at once (the same runs) | `get`; `put` | 38; 35 | 1.0; 1.3, 1.5 | | |
| APICs at once | `apics` | 69, 67 | 12, 10 | 139, 133 | 87, 81 |
| Spinning for the big lock | `clocks` | 12, 12, 11 | 1.7, 1.8, 1.4 | 78, 74, 74 | 74, 62, 68 |
| The same, until all vCPUs run | `start` | 39, 37, 51 | 39, 22, 24 | | |
| Parked vCPUs wake each other at the start (not in turn) | `notify` | 7.4, 6.4 | 1.8, 1.8, 1.8 | | |
| APICs in batches while QEMU parses, and one command less | `carry` + `apics` | 42, 34, 43 | 36, 31, 27 | 73, 58, 69 | 60, 54, 50 |
| kvmclock is found beforehand (the same runs) | `setup` | 8.7, 8.5, 9.1 | 6.1, 5.3, 5.1 | | |

QEMU's own migration took 258 ms in the first row's minute. Two more changes came from the probe that led here:
- **No JSON description** of the state: 52 ms of 215, with 255 vCPUs.
- **One fetch of KVM's log**, where QEMU's migration made three and used none: 9 ms of 32, in a thin VM of 768 GiB. [`KvmSyncs`](../../src/vmm/qemu/dirty_log/kvm_syncs.h) has it.

One pause of 8 vCPUs took 293 ms, of which 272 passed between two of our commands to the destination's QEMU. Only a write, a seal and the big lock lie there.
`F_SEAL_WRITE` drains every core's lists of new pages and sleeps until none of the file's is referred to, so that is the inferred cause. `F_SEAL_FUTURE_WRITE` waits for nothing.

## What keeps it right
| danger | answer |
| --- | --- |
| Another QEMU is laid out or behaves otherwise | It is on only for 7.2 and 10.0, from upstream or Debian. As the machine is opened, the hooks' places are checked against QEMU's exported functions, and one vCPU is given trial work |
| The I/O APIC or a device sends an interrupt as it is loaded, and a late APIC overwrites it | APICs wait only while the stream's next section is another vCPU's. So plugged vCPUs, which come after devices, keep their place |
| vCPUs are plugged and unplugged | There is no list of them. A thread takes its seat as it parks |
| Hyper-V's settings of the whole machine go with the first vCPU, and KVM matches TSCs with its | The first vCPU is written alone, and first |
| Nested state, performance counters | Each vCPU's thread makes its own calls, in QEMU's order |
| `sync-profile` takes two of the same hooks | It wins. Each kick checks that our wait is still in place, and otherwise wakes the thread |
| Xen emulation changes the map of memory as a vCPU is written | It stays off |
| A failure of ours inside QEMU | No thread is started, and nothing is allocated after the first move's preparation |

[The tests](../../tests/qemu/test_qemu_vcpu_rounds.py) record every call to KVM of 20 vCPUs, over two moves, and compare it with that of QEMU's own rounds: the calls, their order, and every register, MSR and APIC.
They leave out the TSC, and two things that vary under QEMU's own rounds too: whether the processor calls x87 and SSE registers of zero in use, and the `MXCSR_MASK` that KVM then reads back. Bare ioctls show the second without QEMU.

[Another test](../../tests/qemu/test_qemu_vcpu_walk.py) tries to break the rounds by running them. Ten vCPUs pass one interrupt round, each has a timer, and each counts in a register and in memory.
Some spin, some halt, some were plugged and some are never started. A longer form drew 60 steps for each of 18 walks, nearly all on QEMU 7.2: moves of running, paused and just reset guests, cancels and deaths of the destination after the load,
`savevm` and `loadvm`, and plugs and unplugs, with and without a split irqchip, while another monitor had the vCPUs of both QEMUs do work. QEMU 10 had the shorter walks of the test, 50 times on four cores. Nothing was lost, and no QEMU hung or fell back.
This KVM refuses Hyper-V's features, so those stay untried. So does ThreadSanitizer inside QEMU, whose own locks it cannot see.

## Wrong guesses
- **That 7.2 would behave as 10.0.** Its load asks each vCPU to flush TCG's TLB, also under KVM. That woke them all, so each APIC went QEMU's way, rightly and slowly. A test that makes two vCPUs meet found it.
- **That spinning was noise,** as it had been in the prototype. Here the vCPUs took 10 ms to hand each other the big lock as they stopped.
- **That the 3 ms before QEMU's migration were a walk over its objects.** They were `dladdr()`, in our search for the clock's layout.
- **That the first `KVM_RUN` is a vCPU's start.** After a kick it returns at once, and the vCPU queues for the big lock again. The tracer now leaves such calls out.

## What is left
Of 50 ms with 255 vCPUs: 5 for QEMU's set-up and libvirt's turn, 5 to write the state, 9 to hand it in and carry it, 3 to begin the load, 9 to parse it, 5 for devices and slots, 8 for the handover with libvirt's turn, and 6 for the rounds, the stop and the start.

Streaming would hide the writing and carrying behind the parse, and so gain about 10 ms with 255 vCPUs, 3 with 64 and nothing with 8 (inferred). But the destination checks the disks and the fence by the whole state before it loads any,
and the source keeps the whole state before any leaves, so that the VM outlives its QEMU. Both would have to be undone, along with a new call, message and frame. So only the APICs overlap the parse.

A profile on a Xeon, whose larger registers make the state larger, shows what streaming could hide. One pause of 75 ms, with 255 vCPUs, had these between the registers' being read and the start of the parse:

| ms | |
| --- | --- |
| 8.1 | QEMU writes the state |
| 2.8 | We looked for SATA controllers among all of QEMU's objects. The walk now leaves the vCPUs out |
| 5.3 | About six copies into fresh memory at the source: the adapter's, the library's, the ledger's and the agent's |
| 2.6 | The link |
| 7.3 | About four more copies at the destination |
| 6.5 | Two of QEMU's monitor commands, which take under 1 ms each on idle cores |

So the copies cost more than the writing, and most of their few samples were of allocating and freeing pages. Buffers that are touched before the pause would save about 8 ms there (inferred), and undo no order that keeps a VM safe.
They lie in the code of the adapter, the library and the agent, and are the next step, before any streaming. Neither is built.

[The pause against QEMU's own](../measurements/pause-under-qemu.md) has the runs on a quiet machine.

## On a real host
None of this ran on VMX or SVM, and this KVM has neither Hyper-V's features nor nesting. All that follows is inferred.
- Wake-ups are cheaper, so QEMU's own pause is shorter, and our share of it larger.
- A call from the waiting thread makes KVM move the vCPU's VMCS to that core, by an interrupt to the last one. That is one wake-up where QEMU has two.
- With a core for each vCPU the shared rounds are shorter still, and so is `start`. Here it takes 20 to 40 ms, most of it in KVM's clock updates of 255 vCPUs on 18 cores.
- vCPUs that have real-time priority and share a core with QEMU's main thread may keep it waiting while they spin, for 10 ms at most.
