# A request that was left on some disk controllers crashed the destination

**Fixed.** Cost: a VM with a disk on `am53c974`, `dc390`, `megasas`, `usb-uas`, UHCI or OHCI, or on a SCSI controller that QEMU gains later, no longer moves on pageferry, even when that is idle.

Found by ourselves, as we went through the others after [the LSI controller](busy-lsi-controller-aborted-qemu.md).

**How it showed.** A boot sector read from a throttled disk through SeaBIOS's drivers, under QEMU 7.2. Each controller was moved four times while busy, and once with a read that failed as the VM stopped, which `rerror=stop` keeps for later. By default a write to a full disk is kept so.

| controller | busy | with a request that was kept |
| --- | --- | --- |
| virtio-scsi, `mptsas1068`, `usb-storage` on xHCI or EHCI, `usb-bot` on xHCI | well | well |
| `am53c974` | well | the move completed, and the destination's QEMU died: the VM was lost |
| `megasas` | well | the destination's QEMU died as it loaded, and the VM stayed |
| `usb-storage` on UHCI | the guest's read failed in three moves | the guest had no answer in 2 s |
| `usb-storage` on OHCI | well | the same |
| `usb-uas` | not tried: SeaBIOS did not boot from it. By its source it cannot load a request | |

**Cause.** It is QEMU's. It saves the requests of a SCSI disk, and these controllers do not save their own part of them.

**Fix.** The list of bad controllers is now one of good ones. Any other is refused before the pause, unless it has no disk.

**Tests.** `test_a_request_that_fails_as_the_vm_stops_is_carried_out_or_the_vm_stays` moves the good ones with such a request, and shows the refusal of the others, not their crash.
