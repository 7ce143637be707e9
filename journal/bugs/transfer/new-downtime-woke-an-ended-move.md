# Each new downtime woke the source of a move that had ended

**Fixed.** Cost: none.

Found by ourselves, in a sweep of the simulator: "no spinning" broke in 1 of 30,000 fresh seeds of `changes`. An earlier sweep had failed once too, but its output was not kept.

**Cause.** The move was cancelled, and its VMM hung before it had resumed the VM. Its manager went on raising the allowed downtime, over a hundred times a second, and every change woke the thread that waited for that VMM. It cost only CPU time.
The first guess was that lanes kept calling a destination that had gone.

**Fix.** Once a move has ended, a new downtime is no change of its terms.

**Tests.** `Managed.ANewDowntimeWakesNobodyOnceTheMoveHasEnded`, and seed 3151608960 of `changes` in lab/seeds.txt.
