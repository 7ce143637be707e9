# The checksum that an e1000e fills in did not arrive

**Fixed.** Cost: while a dirty log is on, each buffer that an e1000e sends is looked up once more, and counts as written. That was not timed.

Two bytes of each packet that was sent in precopy could be as the guest wrote them, and not as the card left them. A real card leaves them alone, so no driver reads them. QEMU's own migration uses the same log.

Found by reading QEMU's source, and since shown with `--verify`.

**Cause.** The card maps a packet for reading, writes the checksum into it, and marks nothing in the dirty log.

**Not chosen.** To take the card off [the list](dirty-log-believed-for-any-device.md) would cure it. But it is the default card of q35, so all such VMs would have their memory compared in postcopy, and under libvirt would no longer move without `--postcopy`.
The adapter cannot report those blocks at the stop, as it does for SATA, since the ring has long been reused.

A network filter would see the packets, but not those that are looped back, sent on a link that is down, or cut into segments first.

**Fix.** The card sends only while the guest writes its tail or its control register. [The adapter stands ahead of those writes](../../../src/vmm/qemu/dirty_log/sent_packets.cc), reads the waiting descriptors, and marks their buffers afterwards. If it cannot, the log is not used.

**Test.** `test_the_checksum_that_an_e1000e_fills_in_arrives`, for each way to make the card send.
