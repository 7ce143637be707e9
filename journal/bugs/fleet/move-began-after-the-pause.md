# Nova was asked for a move after `rollout pause` had answered

**Fixed.** An independent test found it, with a Nova that took 2 s for each call. A host could likewise be enabled after `cordon` had answered.

The planner decided a whole round of errands at once, and then checked only that it was still in office. It now asks the cell again before each call that changes something.
A pause, an abort, a cordon, a drain and an uncordon answer only when Nova has answered each call that they forbid. If Nova hangs, the command waits, and exits with 3 after `--patience`, though its order stands.
A call that has timed out, or that an earlier planner has sent, may still take effect.

`test_no_move_begins_in_nova_once_the_end_of_its_drain_has_been_answered` fails on the programs from before the fix.
