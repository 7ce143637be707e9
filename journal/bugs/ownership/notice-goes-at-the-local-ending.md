# A move's notice goes before the other host has heard of the end

**Fixed.** It costs one more link beside the socket at an ending.

It came with [the one guard for boots](../../decisions/one-boot-guard.md), and an independent tester found it. A VM without a fence had arrived, its source still showed postcopy, and the destination's agent was down. A second boot there ran beside it. So did one at a source that had cancelled the move while it was cut off.

**Cause.** `Migration::close_notice` ran at this host's ending. The notice used to stay until the lanes had closed.

**Fix.** If the ending leaves the VM on this host, the notice is marked as ended, and stays until its VMM goes or moves again. Such a notice refuses a boot only while its VMM lives.

The first try took it down when the lanes had closed, as before. The test still failed: a destination's lanes also close when its source falls silent. An unmarked notice would have refused a shutdown and a boot while the agent is down, since the library then counts any notice of an open move.

**Test.** `test_no_boot_beside_a_vm_whose_other_host_has_yet_to_hear_of_the_end` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py).
