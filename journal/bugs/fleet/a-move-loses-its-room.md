# A move lost its room when its source could not tell of it

**Fixed.** Cost: each move waits for a write of the intent, which has a new field, and its end is another. A dead source holds its room until `uncordon --dead`.

Found by `chaos fleet --audit` (seed 131034610). The audit inferred the cause, and aimed a fault at it.

**How it showed.** `db.1` and `db.2` ran on one host, or a host was overfilled.

**Cause.** Only the source's report held a move's room. A new planner may not hear the source, and a restarted agent
does not know of a move until its VMM has attached. What the destination itself reported counted only for its link.

**Fix.** A claim is stored in the intent before each order, and stays until the reports prove that the move is over.
A move of which only the destination tells holds room too.

**Tests.** `test_a_move_keeps_its_room_though_its_source_cannot_tell_of_it`, `Drain.AMoveKeepsItsRoomThoughANewPlannerNeverHearsItsSource`,
`.AMoveKeepsItsRoomWhileItsVmmIsNotAttached`, `.CountsAMoveOfWhichOnlyItsDestinationTells`.

**Not chosen.** Starting no move for a minute stops the whole cell, and a stalled VMM can outlast any time.
A reservation at the destination is lost when that agent restarts.
