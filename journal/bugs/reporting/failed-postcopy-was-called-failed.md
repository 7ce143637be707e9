# A domain that QEMU's own postcopy had lost was said to run on

**Fixed.** Cost: when `libvirt.migrate_command` ends, the agent asks libvirtd one question, and waits for up to a second.

Found by an independent tester of the fleet's fixes.

**How it showed.** The destination's QEMU died in QEMU's own postcopy, which the packaged command does not use. The source said `failed`, and its drain tried again. Once the operator had destroyed what was left, `drain` could exit with 0.

**Cause.** The agent took any domain that libvirt still listed for one that had stayed.

**Fix.** If libvirt has it paused for a postcopy, the move ends as `unknown`, and a drain counts it as perhaps lost.

**Test.** `test_a_drain_tells_of_a_domain_whose_qemu_dies_in_its_own_postcopy`.

**What stays.** By reading, the move is still called `failed` if libvirtd does not answer just then, or if the domain goes by its UUID.
