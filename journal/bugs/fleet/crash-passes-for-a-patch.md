# A host that crashes just as it is granted a reboot counted as patched

**Fixed.** It is now called rebooted, and patched only if its kernel has changed. It still gets no second turn.

Found by reading. The lab's every reboot shows it, since that kills the host's processes and changes its boot id, as a crash does.

**Cause.** A planner sees a grant, a new boot id and `steady-state`, whether or not the reboot agent had installed the patch before the host went down. FleetLock has no message for that. A grant that was never about to be told [does not count](refused-reboot-counts-as-granted.md).

**Fix.** Each host reports `uname -rv`, and its mark keeps that with the grant. If either side of the reboot is unknown, as with an agent or planner of b1b81e6d, the kernel is not called new. Such a planner keeps fields that it does not know, so ours name the grant and the rollout that they are of, and are void for any other.
The JSON's `patched` and `unpatched` still count reboots, since scripts wait on them. `new_kernels`, `rebooted` and `new_kernel` are new.

**What was weighed.** To give a host turns until its kernel changes, or to count only orderly shutdowns. A rollout of firmware, or with a reboot agent that resets its host, would then never be done.

**Tests.** `test_a_host_is_called_patched_only_if_its_kernel_has_changed`, and `Rollout.CountsANewKernelOnlyIfBothAreKnownAndDiffer`.
