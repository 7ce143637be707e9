# A disk that the guest ejected in its last moment came back

**Fixed.** Cost: 1.5 to 3.4 ms more blackout under `pageferry run` (medians of 20 moves with two disks: 9.7 to 11.2 ms on QEMU 7.2, and 9.3 to 12.7 on 10, on a shared machine).

Found by a developer, while looking for other ways past the comparison of the disks.

**How it showed.** The guest ejected a PCI disk after the order to pause, and before QEMU had stopped it. The move completed onto a QEMU that had that disk, and held it open.

**Cause.** The source took its inventory before it began to save, and the guest runs on for 20 ms or more from there.

**Fix.** It takes the inventory once the guest has stopped.

**Not chosen.** To take it again only after the event `DEVICE_DELETED` would be cheaper, but QEMU may send that late.

**Test.** `test_a_disk_that_the_guest_ejects_in_its_last_moment_does_not_come_back`.
