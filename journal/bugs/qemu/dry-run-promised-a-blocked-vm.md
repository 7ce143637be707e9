# A dry run promised a VM that QEMU cannot migrate

**Fixed.** `list --vms` still names no obstacle for a VM without a manager.

**How it showed.** Under `pageferry run`, with `-cpu host,+invtsc` or an NVMe disk, a dry run said "would move". The move sent all memory, stopped the guest, and failed with "the VMM's pause failed with -1".

**Cause.** Only the proxy for libvirt asked QEMU for its `blocked-reasons`.

**Fix.** The adapter asks when it describes the machine, which both a dry run and a move wait for, and gives the answer as the obstacle. So it does for the devices that it refuses itself, such as `usb-host`. It asks once more before it stops the guest.
QEMU's monitor may hang, as on frozen storage, so the question has a thread of its own. After 0.8 s a move leaves it to the pause.
At first a dry run then said "would move". The adapter now tells `=doubt=`, and the dry run asks again for 10 s, and then names the silence as an obstacle. An agent of b1b81e6d passes over that line.

**Not chosen.** QEMU's `migration_is_blocked()` needs no monitor, but tells only of the latest blocker, which may be the adapter's own. And `=pending=` would have held up moves too, which can begin while the monitor is busy.

**Test.** `tests/qemu/test_qemu_obstacles.py`.
