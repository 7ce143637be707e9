# Under libvirt 11, a paused domain's QEMU took disks that were not its own

**Fixed.** Cost: none.

Found by an independent tester of the connectors.

**How it showed.** With both copies paused, the source was resumed and the other destroyed, as the guide says. That one wrote its bitmaps over 32 bytes that the guest had flushed, on storage without locks. With locks, the source could not be resumed.

**Cause.** Where a domain is to stay paused, libvirt 11 gives `blockdev-set-active`, at the destination and at a source that it wants to keep. The proxy passed that on, whoever owned the domain. libvirt 9 has no such command, so [the first cure](claim-wrote-the-disks.md) missed it.

**Fix.** From the save until a host has the domain, the proxy answers that command itself. Whichever host gets the domain takes the disks anyway.

**Test.** tests/libvirt/test_libvirt_11.py, and `Leaving.TheDisksAreNotTakenWhileTheOfferStands`.
