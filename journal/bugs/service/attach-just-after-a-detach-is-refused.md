# `pageferry_attach()` just after `pageferry_detach()` is refused at times

**Fixed.** It costs nothing.

Found by an independent tester, in 2 to 41 of 500 tries on busy cores, and in none of 900 on idle ones. The agent says that the caller itself "has already attached a VM" of that name. Attaching anew is the only way to change a VM's regions.

**Cause.** A detach does not wait for the agent. `VmRegistry::admit` takes the old session for alive until another thread has handled the Detach in its socket.

**Fix.** The verdict asks the kernel. An idle namesake is not in the way if its process has exited, or if the caller is that process and has hung up: after a broken connection it would bring the same userfaultfd. To wait for the other thread would only have made the race rarer.

**Test.** `test_a_vmm_attaches_as_soon_as_its_detach_has_returned` holds that thread.
