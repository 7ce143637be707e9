# A dry run promised a VM that QEMU cannot migrate

**Fixed.** `list --vms` still names no obstacle for a VM without a manager.

**How it showed.** Under `pageferry run`, with `-cpu host,+invtsc` or an NVMe disk, a dry run said "would move". The move sent all memory, stopped the guest, and failed with "the VMM's pause failed with -1".

**Cause.** Only the proxy for libvirt asked QEMU for its `blocked-reasons`.

**Fix.** The adapter asks when it describes the machine, which both a dry run and a move wait for, and gives the answer as the obstacle. So it does for the devices that it refuses itself, such as `usb-host`. It asks once more before it stops the guest.
QEMU's monitor may hang, as on frozen storage, so the question has a thread of its own. After 0.8 s it is left to the pause.

**Not chosen.** QEMU's `migration_is_blocked()` needs no monitor, but tells only of the latest blocker, which may be the adapter's own.

**Test.** `tests/test_qemu_obstacles.py`.
