# A shutdown misses a postcopy that only a stalled VMM knows of

**Open.** An independent tester found it. No fix was tried.

In postcopy an agent came back with an empty disk while its VMM was stopped. `end-migrations` exited with 0 within seconds, at the source and at the destination alike. The host would go down, and the VM be lost. With only the empty disk, or only the stall, it waited.

**Cause.** The script believes an empty `pageferry list`. That waits only briefly for VMMs, and tells of one that has not attached only if the disk has its move. The agent can tell that a VMM is missing, and holds a fleet's reboot up for it, but the script does not ask.

**Test.** `test_a_shutdown_waits_for_a_postcopy_that_only_a_stalled_vmm_knows_of` in [test_shutdown_and_reload.py](../tests/test_shutdown_and_reload.py), which is expected to fail.
