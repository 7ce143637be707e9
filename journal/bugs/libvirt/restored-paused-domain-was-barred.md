# One failed move barred a paused domain from every later order

**Fixed.** Cost: none.

**How it showed.** A domain was saved and restored while it was paused, and one move of it failed in precopy. `pageferry migrate` then said "a move has left db1 paused", and a drain asked for the guest to be run.

**Cause.** libvirt calls such a domain `paused (migrating)`, as it does one that a move has left paused. After any failed move, `may_move_after` believed that reason.

**Fix.** The reason does not count if QEMU says that the guest stood still before the move, and the move failed before its blackout. After a blackout the two cannot be told apart, and the refusal stands until the domain is resumed.

**Test.** `DomainFate.ADomainThatWasRestoredPausedMayMoveAgainAfterAFailureInPrecopy`.
