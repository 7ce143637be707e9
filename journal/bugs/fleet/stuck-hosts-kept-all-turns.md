# Hosts that Nova could not empty kept all turns

**Fixed.** An independent test found it. Two hosts of a rack each had an instance in `RESCUE` or `ERROR`. They stayed disabled and kept their turns, so the rest of the rack was never patched.

Such a host now gives its turn back, returns to service, and is named. The planner looks at it again every 10 s, or less often if there are over 20, and gives it a turn once the obstacle has gone.
A host with an instance for which Nova finds no host keeps its turn while no other host needs it. It then gives it back, at most once a minute, and comes after the hosts that have not yielded.

`UnderNova.AHostWithAnObstacleGivesItsTurnBackUntilThatHasGone` and `UnderNova.AnInstanceThatNovaCannotPlaceKeepsNoOtherHostFromItsTurn` show it.
