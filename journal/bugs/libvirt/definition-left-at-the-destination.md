# A move that fails in the blackout leaves the domain defined at the destination

**Fixed.** Cost: libvirt writes the definition after the offer, and so within the blackout, as it does natively. It used to overlap with the last of the memory.

Found by an independent tester.

**How it shows.** An abort succeeds, and the domain runs on at the source. The destination lists it as `shut off (crashed)`, and `virsh start` would boot it there. Only a fence or the disks' locks stop that.

**Cause.** libvirt [hears "completed" at the save](saved-domain-lost-with-its-qemu.md). At the destination it then defines the domain, and only afterwards waits for it. It does not undo that when the QEMU exits.

**Fix.** Before it defines the domain, libvirt 9 and 11 ask the destination's QEMU for its chardevs. The proxy holds that question until the domain is offered. If the move fails first, that QEMU exits, and libvirt has defined nothing.
A libvirtd that restarts asks the same, and is answered at once.

A move that fails after the offer can still leave a definition. So can QEMU's own, after it has completed.

**Not chosen.**
- To say "completed" only at the offer would again lose a domain whose QEMU dies after the save.
- The destination's agent could undefine the domain. It would first have to note, durably, whether a definition was there before, and what that was.

**Tests.** `test_a_domain_that_stays_is_not_defined_at_the_destination`, and `Arriving.LibvirtBeginsToFinishOnlyOnceTheVmIsOffered` with the one after it.
