# A migration with silent lanes kept the link empty

**Fixed.** Cost: none seen.

Found by CI's soak, as `mishaps` seed 669362596: "the source of VM 2 keeps waking for nothing". Two other VMs' lanes were in a black hole, and VM 2, in postcopy, sent no bulk for 40 ms.

**Cause.** A migration sends a frame alone to measure its path, and all others wait for the link to be empty for it. With its lanes silent it never got its sample, so each of its lanes
asked to go alone in turn, and each held the link for a timeout. The others polled the window meanwhile. And when a window was full of stuck frames, the migration with the shortest timeout made every try.

**Fix.** After one frame that asked to go alone, a migration asks for no other until it has had an acknowledgement. If it has no sample yet it waits by itself, asleep, and out of the others' way.
All waiters go by the shortest timeout among them, and try a stopped link in their fair order.

**Tests.** `FlowTest.AMigrationWhoseLanesAreSilentGetsNoMoreThanItsTurn`, in which the sound migration got nothing before, and `WindowTest.MigrationsTakeTurnsToTryALinkThatHasStopped`. Both fail on the old code.

A full window is still polled, ever more rarely, since the acknowledgement that opens it may go to another migration.
