# One QEMU's command line makes the planner hang up on its host

**Fixed.** Cost: none.

Found by an independent tester. A domain with an odd name goes by the word after `-uuid`, which its QEMU can rewrite. With 256 bytes there, the planner refuses every report. The host is silent, and none of its VMs can be drained.

**Cause.** The agent's `read_command_line` allows 2,048 bytes, and the planner's `check_bounds` 255.

**Fix.** That word is taken only if it is a UUID, and [libvirtd's word](qemu-speaks-for-any-uuid.md) overrules it. Otherwise the domain is listed under libvirt's name, which is a file's and so short enough, as one that cannot be moved. A command line gives at most 512 regions.

**The same mistake elsewhere.** With `-uuid db` the domain hid behind the VM `db`. And by reading, any domain's QEMU could silence its host by an attempt whose destination had 256 bytes. That is now cut, and a domain has one open attempt at most, since the planner bounds those too.

**Tests.** `test_a_word_that_is_no_uuid_hides_nothing_from_the_planner`, and `FactsListening.BoundsAllThatIsTold` for the destination. `test_a_long_destination_does_not_silence_a_host` also passes on the last release, for a reason that was not found, so it does not show that silence.
