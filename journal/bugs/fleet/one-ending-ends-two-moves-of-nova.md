# The end of one move of Nova's also ended that instance's next move

**Fixed.** Following the guide on Debian 13 showed it: a rollout reported 7 moves, and Nova had made 6.
An instance arrived at a host that had its own turn by then. Nova clears the task before the source has cleaned up, so the planner asked for the next move while it still followed the first.
Nova's answers were keyed by instance alone, and both hosts took the first move's ending for their own.

The second move was thus counted before it had begun, and again at its end. By the same path, a second move that Nova refused could have ended the wait for the first source's clean-up, and so brought its reboot forward. That was not seen, and the host's own proof that it is empty was still needed.

Endings are now kept for each source. `UnderNova.TheEndOfOneMoveDoesNotEndThatInstancesNextMove` failed before the cure.
