# A rollout passed over a VM whose source lost power in the handover, and its disk

**Fixed.** Cost: a rollout now also pauses once if it would end while a source is silent and only its destination has shown the handover.

Found on [separate machines](../../measurements/power-cuts-on-separate-machines.md), by a power cut that was aimed at the pause.

**How it showed.** An operator moved a VM by hand during a rollout. 0.2 s later the source had paused it, the destination had loaded it, and the source lost power. It came back with an empty disk.
The destination waited for it `to say which host runs the VM`, and was abandoned there, which ends as `unknown`. No status named the VM, and the rollout gave the source its turn as soon as it was back.
The power cut had lost the VM, and the rollout would rightly have paused had the move been a moment further on.

**Cause.** [A move by hand gets a claim](lost-with-its-source-without-a-claim.md) once either host shows it past precopy. The source's report of that had not left the host. The destination's counted only from postcopy on, both for the claim and for the alarm about a source that has forgotten the move.
With a sound disk the source tells of the move itself, as `unknown`. So it took all three: no claim from a drain, a cut between the pause and the next report, and no record.

**Fix.** The destination's word counts from the handover on. Until the handover the source may still run the VM on and forget the move, so there is no alarm while it has a VM of that name.

**The limit.** That VM may be one that was booted afresh, before any planner has heard the destination.

**Tests.** `MoveByHand.WhoseSourceLosesPowerAndItsDiskInTheHandoverPausesARolloutOnce` failed first. `MoveByHand.ThatFailsUnheardInTheHandoverPausesNoRolloutWhileItsVmRunsOn` fails without the exception.
