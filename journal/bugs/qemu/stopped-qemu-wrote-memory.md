# A stopped QEMU wrote guest memory after its devices were saved

**Fixed.** Cost: a paused VM that stays writes nothing more to its virtio serial ports, and hears nothing from a redirected USB device, until it runs again.

Found by an independent tester, with no fault at all. A Linux guest wrote to a virtio serial port whose reader lagged. The first move said `completed`, the port never worked again, and every later move failed as QEMU loaded its ring.

**Cause.** At a stop QEMU takes away a port's handlers, but not its watch for room to write. When the reader caught up, the stopped QEMU finished the buffer and wrote the used ring. That page then travelled, with a saved state in which the buffer was still in hand, so the destination gave it back again.
QEMU's own precopy sends memory before the device state. We read it afterwards. A `usb-redir` whose peer hung up wrote xHCI's ring of events in the same way.

**Fix.** From the stop for our save until the VM next starts, [the adapter](../../../src/vmm/qemu/devices/channels.cc) throttles each port and ends its watch. It also takes the handlers of each USB device that has a chardev, and tells it later if its peer has gone. This is the same under libvirt, and lasts through postcopy.

**Not chosen.**
- Failing the move if the dirty log has a mark after the save. The log may be off, and after the handover it is too late.
- Stopping QEMU's main loop, which also serves the monitors.
- Running QEMU's pending bottom halves at the stop. In 7.2 that can run a monitor's command in the middle of it.

**Out of its reach.** Nothing proves that no other device writes. From what we know of QEMU, network cards, input, the balloon and virtio-rng stand still with the VM. Work that a device has left to a bottom half just before the stop, as virtio-gpu does, could still run after the save, and so could `usb-host` or a smartcard's peer. [The smartcard](smartcard-wrote-memory-after-the-save.md) has since been seen, and cured. A bottom half now has its turn [between the stop and the save](../../decisions/stop-before-the-save.md).

**Tests.** [test_qemu_channels.py](../../../tests/qemu/test_qemu_channels.py). The tester's Linux guest then made 24 moves of 24, and the same under libvirt 6 of 6.

**What the fix brought.** Another tester found that a USB peer's hang-up was lost if a paused VM stayed, and then moved again. What was put off is now delivered before the next save. The test is `test_a_hang_up_while_paused_travels_with_the_next_move`.
