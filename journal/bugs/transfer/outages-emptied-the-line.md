# Short outages emptied the line of moves for good

**Fixed.** Moves that really crawl can still make six send at once, where two should.

Found by an independent test.

**How it showed.** Twenty moves went to one host. After four blackholes of 2.5 s none waited, and all twenty sent at once on all their lanes. Starved cores did the same with no cut.

**Cause.** A move that gets nothing done for a second leaves its seat to the next, and one that has begun never goes back in line. After each outage, two waiting moves were admitted before the stalled ones had shown that they got on again.
Each move was also expected to use a sixteenth of the whole link, so once enough shared it, all looked stalled, and the rest followed.

**Fix.**
- A move in line that has not heard its destination for 750 ms, or for `link.silence` if that is longer, does not ask for its turn for 2.5 s. A stalled move is judged again every second, however large its VM.
- At most four stalled moves of a host leave their seats at a time. If their stand-ins stall too, the cause is common to all.

After those four blackholes, and after one of 8 s, two moves send and 18 wait. After a kill of the destination's agent that was so in five of eight runs on crowded cores. In the others three to six sent. In the one that was traced, the first two had slowed to under a sixteenth of the link.

**The fix's own bug.** Another independent test found that a move in line never began on a link that was never up for 2.5 s, even with a seat free. Outages that follow each other so closely now hold it back for 10 s in all. After that only the second rule keeps the line.

**Cost.** After an outage, a turn can begin up to 2.5 s later. A fifth stalled move keeps its seat until another is no longer stalled, or until its turn ends.

**Tests.** `TurnTest.KeepsItsPlaceInLineThroughAnOutageOfTheOneAhead` and `TurnTest.ALineDoesNotFollowMovesThatAllStall`, on virtual time, and `TurnTest.BeginsThoughTheLinkNeverStopsFlapping`. Each fails without its part of the fix.
