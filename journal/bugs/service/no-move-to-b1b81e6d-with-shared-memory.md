# A domain whose private memory was shared cannot move to a host of b1b81e6d

**Open.** It concerns only the release before last, for which no code is added.

Found by an independent test of fa98b1fa. Small pages are now private by default, so it takes a host on which the operator shares them.

**How it shows.** With QEMU 7.2, `pageferry migrate` and `drain` fail each time with "Postcopy is not supported" if the destination still has b1b81e6d. The domain stays, and the drain tries again without end.

**Cause.** The source's emulator has shared the domain's private memory, so `move-domain` permits postcopy. The older host keeps the memory private and needs QEMU's own migration, for which it has no key, so the refusal of postcopy ends the move.

**The way out.** Upgrade the destination, or give `virsh migrate` without `--postcopy`. The changelog says so.

**Test.** `test_a_domain_on_shared_small_pages_moves_to_the_older_release` in [test_libvirt_hosts_of_wire_9.py](../../../tests/libvirt/test_libvirt_hosts_of_wire_9.py) is expected to fail.
