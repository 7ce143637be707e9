# One dead host stopped a whole rollout

**Fixed.** Cost: until a planner has seen a slow reboot end, it waits only a minute for room. So some VMs of the first hosts may move twice.

Found by the audit.

**How it showed.** The empty host went first, and never came back. Nothing happened, and nobody was named as held up.

**Cause.** Unpatched hosts were used only if no turn was in progress, and a dead host's counted as one.

**Fix.** The others stop waiting for the room of a host that has been silent, or unfit for a grant, for a minute or twice the
longest reboot seen. The status names it. It still counts as out, and the rollout does not end without it.

**Tests.** `Rollout.GoesOnWithTheRestButDoesNotEndWhileAHostIsNotBack`, `.LearnsHowLongARebootTakes`.

**Not chosen.** A fixed minute would move many VMs twice where reboots take ten. A setting would be wrong until somebody
tuned it.
