# A late order of postcopy reaches the domain's next move

**Open.** Found by reading, and shown by an independent tester under a real systemd.

**How it shows.** The unit of `pageferry postcopy` is held up, the move is aborted, and another begins. The old unit puts that into postcopy in its first pass.

**Cause.** The agent kills only the `systemctl` that waits for the unit, and the unit knows only the domain's UUID.

It has no test.
