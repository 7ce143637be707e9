# Between two keepers, a source that has handed a VM over admits its boot

**Fixed.** It costs one descriptor for each move.

Found by an independent tester, who killed the keeper of a dead VMM twice. A keeper is replaced no sooner than 0.5 s after its start. A boot got in meanwhile, and the agent then completed the move.

**Cause.** A notice counted only while its VMM or keeper lived, and the agent did not consult its own ledger.

**Fix.** To [the guard](../../decisions/one-boot-guard.md), a notice also counts while the agent has the paused move, and always if no agent answers.

That left domains, whose emulator asks no agent. So the agent now holds the VMM's presence lock itself, for as long as it has keepers.

**Tests.** `test_no_boot_between_two_keepers` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py), and `test_nor_does_libvirt_start_such_a_domain`.
