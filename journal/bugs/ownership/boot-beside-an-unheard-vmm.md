# A restarted agent admits a boot beside the move's own VMM

**Fixed.** It costs nothing.

Found by two independent testers. The moving VMM was stalled while its agent restarted, and a boot of the VM attached first. The move then completed, and both copies ran. With no agent at all, the same boot was refused.

**Cause.** Only the library looked for a living VMM, and only if no agent had answered. The agent went by the VMMs that had attached to it.

**Fix.** Both ask [one guard](../../decisions/one-boot-guard.md).

**Test.** `test_no_boot_beside_a_moving_vmm_that_has_yet_to_attach_again` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py).
