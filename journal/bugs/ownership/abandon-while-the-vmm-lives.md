# `abandon` was accepted while the VMM lived

**Fixed.** Cost: the history has each VMM's presence id. For a record of an older agent, any VMM that is not attached blocks `abandon`.

Found by the audit. After a restart, with the VMM stopped, it lost a healthy VM, or the abandoned VM ran again later.

**Cause.** "Not attached" was taken for "gone".

**Fix.** The agent asks the kernel for the lock of that one VMM. The trial patch refused for any VMM that was not attached.

**Test.** `test_abandon_is_refused_while_the_vmm_lives`, with `test_abandon_does_not_wait_for_the_vmm_of_another_vm`.

**Failed attempt.** The first version asked only under the present `local.vmm_socket`, so after that was changed a VMM that lived was again taken for gone. Its author saw that in [another bug](../fleet/changed-socket-hides-vms.md). The former paths are now asked too. `test_abandon_is_refused_while_the_vmm_lives_and_calls_a_former_socket` shows it.
