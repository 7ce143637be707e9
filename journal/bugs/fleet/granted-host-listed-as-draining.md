# A host was granted a reboot and listed as draining

**Fixed.** Cost: a host that cannot tell how a move off it ended waits for its reboot until that destination is heard, or is called dead.

An independent tester saw such a listing once, and kept no record. The likelier cause was [mended at that time](drain-succeeds-with-vms-left.md). This second one was found by reading.

**How it showed.** A drained source came back with an empty disk while its destination was silent. It stayed `draining`, rightly, and was granted its reboot all the same.

**Cause.** The grant did not look at the host's own claims. So a rollout also went on before it knew whether a VM had been lost.

**Fix.** It waits for them.

**Tests.** `Drain.NoRebootIsGrantedToAHostThatIsStillListedAsDraining`.
