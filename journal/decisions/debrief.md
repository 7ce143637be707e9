# Joining what two hosts have recorded

## The problem
A slow fault happens on two hosts, and an operator asks one of them, often after the other has been rebooted: that is why the VM was moved.
Each side's figures already reached the other as notes on `Status`. But the source learns which faults were slowest only from the destination's last notes, by which time
the lanes are closing, so its part of them never got back. And a trace of up to 16,000 events is a hundred times what a note holds.

## How the halves meet
These were weighed on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| `explain` asks the other host when it is run | Destinations would have to call sources, which no firewall of ours expects. And a drained source is gone just when somebody asks |
| The lanes stay up until the traces have crossed | The ending, and the release of the VM's memory, would wait for diagnostics |
| Traces go out in notes as the move runs | They would be on the urgent lanes just while faults are slow, and most would be of faults that later drop out of the ten |
| **One more call after the end** | It touches nothing of the migration, which has gone by then. It costs a handshake |

The two sides take turns with parts of 4 KiB. That needs no place in the pacer, since one part cannot hold up a fault. A trace then takes
a few hundred round trips, so the facts go first, and `explain` waits only for those.

The call runs on the migration's own thread, after all else of it is freed. Starting a thread for it could have blocked the thread that accepts lanes, on a host that is short of them.

Its `Hello` also says *only asks*. A source does not call an agent of version 4, but one that was downgraded in that very moment takes the call for a dry run.
A plain `Hello`, as in a farewell, would have joined a migration that had yet to end there, and replaced a lane.

## One clock, or none
The parts of a fault use no common clock. The destination knows for how long its request was away, the source for how long it had it, and the difference
was spent between them. An offset that is wrong by half a round trip would be a fifth of a 2 MiB fault at 25 Gbit.

Only the trace needs one. NTP takes the middle between the bounds that the two directions give. But the only events that we keep are those around the *slowest* faults,
whose frames may have been held up for 50 ms, which would put the middle 25 ms off. Requests are small and seldom queue, so the offset is taken half the shortest round trip from their bound.
A request that was itself held up still skews it, unless a quicker one lies within 250 ms. No frame is then shown to arrive before it left, all the same.
