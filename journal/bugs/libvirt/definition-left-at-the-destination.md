# A move that fails in the blackout leaves the domain defined at the destination

**Open.** After such a move with `--persistent`, `virsh undefine` the domain at the destination, unless it was defined there before.

Found by an independent tester.

**How it shows.** An abort succeeds, and the domain runs on at the source. The destination lists it as `shut off (crashed)`, and `virsh start` would boot it there. Only a fence or the disks' locks stop that.

**Cause.** libvirt [hears "completed" at the save](saved-domain-lost-with-its-qemu.md). At the destination it then defines the domain, and only afterwards waits for it. It does not undo that when the QEMU exits.

**Why it is open.** Neither of these was built.
- To say "completed" only at the offer would again lose a domain whose QEMU dies after the save.
- The destination's agent could undefine the domain. It would first have to note, durably, whether a definition was there before, and what that was.

**Test.** `test_a_domain_that_stays_is_not_defined_at_the_destination`, which is expected to fail.
