# How an unmodified QEMU is moved

> **Partly replaced.** The adapter now takes [QEMU's dirty log](qemu-dirty-log.md),
> [holds back a stray `cont`](qemu-gate.md), and [restores QEMU's settings](qemu-settings.md). For those it also calls
> functions that QEMU exports. It no longer "intercepts nothing": it wraps `pthread_create` and `open64`, and [changes how vCPUs are saved and loaded](vcpu-rounds.md).

**Problem.** Only the process that maps guest memory can make a userfaultfd for it, so some code of ours has to run
inside QEMU. It needs each memory backend's address and file, and the device state without RAM.

**Options.** A preloaded library can learn these by intercepting QEMU's calls and reading its command line, or by asking
QEMU's monitor.

**Choice.** A preloaded library, the *adapter*, that intercepts nothing and asks the monitor. It gets the device state
from one of QEMU's own migrations, with RAM left out.

## The decisions
- **Ask the monitor where memory is.** An earlier prototype intercepted `mmap64`. That gives addresses but no names, so
  two hosts that list equal backends in a different order would swap them unnoticed. The adapter asks the monitor
  instead (`info mtree`, `gpa2hva`), and sorts by id. The price is that it parses the human monitor's text, which we had
  seen only from QEMU 7.2.
- **Ask QEMU whether the VM can be moved.** A command line has many spellings, `-readconfig` among them, and misses what
  is plugged in later. So QEMU starts stopped, and is asked what it built, then and before each pause. The command line
  is checked too, because with a missing VFIO device QEMU exits before it can be asked.
- **Never trust the kernel's write tracking.** It could be trusted for a VM with no `cache=none` disk, but such a disk
  can come and go within one precopy. Hashing every page after the pause is always right. A 4 GiB guest with one busy
  thread still moved in 1.68 s. The cost was that no QEMU VM converged without postcopy.
  [QEMU's dirty log](qemu-dirty-log.md) has since taken its place, and hashing is the fallback.
- **`migrate` on a running guest**, rather than `stop` and then `migrate`, so that QEMU's set-up and its firmware stay
  out of the guest's blackout. The blackout that the agent reports includes them: in one series it said 53 ms where
  `STOP` to `RESUME` took 17. That lost VMs, and [has been reversed](stop-before-the-save.md).
- **Prefetch hints inside the state.** QEMU reads the option ROMs and each virtio ring one after another as it loads,
  and each may fault. The source lists those pages ahead of the device state, and the destination touches them all at
  once from threads, which needed nothing new in the C API. Median blackouts of 15 moves, with hints and without: 33 and
  61 ms on 2 MiB pages with no precopy, 20 and 21 ms on 4 KiB pages. The machine was busy and unevenly so, and these
  prove little.

## What we got wrong
- **The obvious test of O_DIRECT cannot fail on a fast disk.** With the kernel's tracking trusted on purpose, a guest
  that read and checked its disk survived 20 moves of 20. Presumably a read lands long before its page is copied. A
  write through the memory's file does fail the test at once without hashing, so both are tests now.
- **A guest with 9 vCPUs hung in one boot of 20,** before any move. All vCPUs spun at one address just after the kernel
  had patched its own code, which points at TCG. It now boots on one vCPU and then starts the rest: no hang in 155
  boots.

## An independent review
The reviewer read the adapter for ways to run a VM twice, or on wrong memory.
- **Found and mended.** QEMU remembers a `cont` that it gets while it waits for a VM, however long before the move, and
  then ran the VM as it loaded, before the handover. The adapter now sends `stop` first. The new test failed without
  that.
- **Found by reading, and only documented.** A wrapper that clears the launcher's environment makes `pageferry run` boot
  the VM rather than wait for it. A `cont`, a reset or a debugger during a move is not prevented either.
  ([A `cont` and a reset now are](qemu-gate.md).)
- **A test that was checked.** In the lab's code that moves a QEMU back and forth (`lab/qemu/shuttle.py`), link faults
  once returned their timestamp, which was taken for the outcome to expect. That version is not in the history. They now
  return nothing, so the move has to complete, and `test_qemu.py` asserts that by itself too. It is as strict as was
  meant.
