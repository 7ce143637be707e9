# A vhost-user backend that restarted in precopy left stale memory

**Fixed.** Cost: each hang-up and each new connection in precopy costs a pass that compares all memory. Under QEMU's own migration it has all memory sent again, within the pause if it comes just before that. With virtio-mem, that migration is cancelled.

**How it showed.** An independent test restarted the source's qemu-storage-daemon in the first pass. Hundreds of blocks that the disk had read into the guest never arrived, and `virsh migrate` succeeded. QEMU's own migration did the same.

**Cause.** At a hang-up, `vhost_user_async_close` marks the device as stopped before it stops it. The stop's last sync then does nothing, and the log is freed with its marks. A backend that is killed between a write and its mark loses that mark too, on a card as on a disk.

**Fix.** The adapter [sees each socket's events](backend-connected-in-the-pause.md). If one of a vhost-user device or card closes or opens while rings may run, our log is given up, as for a reset. The opening counts because a backend may shut its socket and then finish its requests. If QEMU's own migration has the log, all shared memory is marked in it. An event after the rings have stopped changes nothing, so it cannot lengthen the pause.

| option | why not |
| --- | --- |
| Sync the log before QEMU drops it | It misses a write whose mark was never made |
| Cancel QEMU's migration | A restart of a switch would fail every move on its host |
| Mark by `memory_region_set_dirty` | By QEMU's source, that also tells TCG that no page has code, without dropping its translations |

**Not shown.** The cancel with virtio-mem, and a card on a real switch. The test's backend is a fake, and the test itself makes the unlogged stores. The fix was also tried with qemu-storage-daemon under KVM, on QEMU 7.2 and 10.0.

**Test.** `test_unlogged_writes_arrive_if_the_backend_hangs_up_in_precopy` in `tests/libvirt/test_libvirt_vhost_user_backends.py`.
