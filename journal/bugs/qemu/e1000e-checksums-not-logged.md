# The checksum that an e1000e fills in does not arrive

**Open.** Two bytes of each packet that was sent in precopy may be as the guest wrote them, and not as the card left them. A real card leaves them alone, so no driver reads them. QEMU's own migration uses the same log.

Found by reading QEMU's source, and since shown with `--verify`.

**Cause.** The card maps a packet for reading, writes the checksum into it, and marks nothing in the dirty log.

**Not chosen.** To take the card off [the list](dirty-log-believed-for-any-device.md) would cure it. But it is the default card of q35, so all such VMs would have their memory compared in postcopy, and under libvirt would no longer move without `--postcopy`.
The adapter cannot report those blocks at the stop, as it does for SATA, since the ring has long been reused.

**Test.** `test_the_checksum_that_an_e1000e_fills_in_arrives`, which is expected to fail.
