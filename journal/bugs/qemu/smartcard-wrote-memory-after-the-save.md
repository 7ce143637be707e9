# A smartcard made the stopped source write guest memory

**Fixed.** Cost: the source hears nothing from the card's peer from the stop until the VM next runs there.

Foreseen [with the serial ports](stopped-qemu-wrote-memory.md), and shown by an independent tester.

**How it showed.** A card was put in during postcopy. The source added an event to xHCI's ring, and that page then crossed. The destination's controller knew nothing of the event, and overwrote it.

**Cause.** The adapter held each USB device that has a chardev. Here the chardev is the card's, and the USB device is its reader.

**Fix.** Cards are held too. Of the other devices under `hw/usb` in QEMU 10.0, only `usb-serial` and `usb-redir` have a chardev.

**The same elsewhere.** `usb-host`, `u2f-passthru` and an emulated card get their events by other ways, and cannot be held. A VM with one now stays until that is unplugged. Their writes are known only by reading, for lack of the hardware.

**Tests.** `test_a_smartcard_is_put_in_only_once_the_vm_has_stayed` and `test_a_vm_stays_until_a_device_that_cannot_be_held_is_unplugged`.
