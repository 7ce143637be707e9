# `pageferry_attach()` just after `pageferry_detach()` is refused at times

**Open.** No cure was tried yet.

Found by an independent tester, in 2 to 41 of 500 tries on busy cores, and in none of 900 on idle ones. The agent says that the caller itself "has already attached a VM" of that name. Attaching anew is the only way to change a VM's regions.

**Cause.** A detach does not wait for the agent. `VmRegistry::admit` takes the old session for alive until another thread has handled the Detach in its socket.

**What is left to try.** If the namesake's socket has hung up, let its thread finish before the verdict. The library should not wait, since the agent may be stalled.

**Test.** `test_a_vmm_attaches_as_soon_as_its_detach_has_returned` holds that thread, and is expected to fail.
