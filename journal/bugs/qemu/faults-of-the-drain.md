# The drain of a vhost-user disk fired a watchdog, held up an exit, and let a save past

**Fixed.** None of these was released. Cost: a running VM whose queues need over 4 s does not move on pageferry unless it is suspended first. One that was paused with requests in flight cannot be saved, dumped or moved, even with `--tls`, until it has run again.

An independent test found all three in [the drain](storage-daemon-writes-after-the-stop.md), with a quota on the daemon's disk.

| how it showed | cause | fix |
| --- | --- | --- |
| A move held the vCPUs for 8 s, and the guest's watchdog then powered it off. The source said that it had moved | `pause_all_vcpus` holds the guest's timers back, but lets their clock run. And each request that completed renewed the 4 s | The clock is stopped with the vCPUs, as in QEMU's own stop. The 4 s are for the whole drain |
| `virsh destroy` ended in SIGKILL, so a sound qcow2 lost the bitmap of its checkpoint | QEMU stops the VM as it exits, and that stop drained too | A shutdown does not drain, and a drain ends when QEMU is told to exit |
| A VM that was paused with requests in flight was saved, or moved through a tunnel, and its disk then hung | Only our own mover and its fallback asked | QEMU's `migrate` command itself refuses |

Other stops still wait for as long as requests complete. They cannot be called off, so a bound on the whole wait would hang the disk of a VM that only has a quota.

kvmclock runs on during a drain that fails, so the guest sees up to 4 s pass.

**Tests.** The last two in `tests/libvirt/test_libvirt_vhost_user_backends.py`, and the last in `tests/libvirt/test_libvirt_vhost_user.py`.
