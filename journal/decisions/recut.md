# Reorganising the core

**Problem.** The core was 91 files in one folder, on six subjects, written in about 50 words of our own. The handover,
which decides who owns the VM and matters most, had no file. It was mixed into `Source` and `Destination`, and some of
it lay in the agent. Of that part the simulator had a copy, which lacked two of its refusals.

**Options.** Only move files into folders, or also take the handover out of the classes that move memory.

**Choice.** We took it out, and the build checks that it stays so. Most coined words gave way to the field's own: see
[Names](#names).

## The handover
Moving the files came first, and showed that it was not enough. `Source`, in a folder called `handover`, still included
all the headers of `transfer`, the folder that moves memory. And `transfer` included [the ledger](ledger.md), with the
handover's stages in it.

So the stages became `SourceHandover` and `DestinationHandover`, which know nothing of connections or blocks. `Source`
and `Destination` join them to `transfer`, from a folder above both. The ledger is still one piece of memory, but
`transfer` sees only its base class, `BlockLedger`. Page lending sees all of it, since it keeps the size of its spans
there, and must stop when the migration ends.

The rule that an ending is written to disk before the VMM is told was only a comment in two functions. It is now three
tasks that the core hands out in order. Which migration a new connection or a returning VMM belongs to is now decided by
pure functions of what is under way and what the disk says. The agent and the simulator call the same ones.

**How we knew that nothing changed.** The simulator is deterministic, so a refactoring can be checked by its totals.
20,000 seeds gave 334,831,465 events before, and 334,835,523 after. The new code leaves out three repeats of a `Status`
that said nothing new. With those put back for the trial, the totals were equal to the last event. A first comparison
differed by far more, and the core was not to blame: simulated failures strike after a set number of calls of the core,
and the trial made two calls more than before. This check covers the stages and the ledger. Lending's interface and
those pure functions came afterwards, and rest on the tests.

## Who includes whom
A library for each folder would stop only calls, and most of the core's coupling is in headers. A tree of symbolic links
for each library would stop includes, but would put other paths into errors and debuggers. We tried neither. A script
reads every `#include` against one table, in 0.1 s.

## Lending
`Destination` had seven methods for lending, and asked in a dozen places whether it lends. It now has a `Placement`, and
lanes have a `PlacementDriver`. For whole pages both do nothing. The source still knows the frames `Borrow` and
`Prefetch`, which to it are only a small request and a hint.

## The wire
Version 3 has no field that may be left out at the end, and no frame for a whole device state. An older peer's `Hello`
would then be malformed, and its sender would learn nothing. So the decoder first reads two numbers, the newest and the
oldest version that the peer speaks, and stops there if it speaks none of that range. The refusal names both ranges. A
test passes each agent off as the next version, with more bytes on every frame.

Frames grew by a few bytes, which moved the simulator's timing. One of the bugs that we plant to test the simulator then
broke another promise first, at seed 11216, and the one that it is meant to break at 13445. Its search had stopped at
the first failure of any kind, and now goes on to the third, as most do. That change was made carelessly: it broke the
options of three other planted bugs, until the next change mended them.

## Assertions and locks
Assertions next to a planted bug are turned off in the build that has that bug, or they would catch it before the
simulator had shown that it can. libstdc++'s mutex has no annotations, so `CheckedMutex` adds them and nothing else. The
analysis found no race. It cannot see the core's own lock, which is safe in another way: the core can be reached only
through it.

One long loop was left under a lock. There a destination cleared a bit for each page, 24 MiB for 768 GiB of small ones,
and other VMs' faults can wait for that lock through `Intake`, which all of a host's incoming migrations share. This is
from reading the code, and was not timed.

## A newcomer's review
An independent reviewer, who had written none of this, was asked where three things would go, and followed a fault and a
precopied block from the architecture into the code. This was by reading, and nothing was built. CONTRIBUTING.md named
the right place for all three, but not all of the work.

| | what was missing |
| --- | --- |
| A new frame | That one which is paced and acknowledged is also a `Payload` of `Sender`, and that the fuzzers draw frames from a list of their own |
| A new VMM | The dirty log, which was in the header and not in the guide. An adapter also needs its line in the table of layers |
| A new rule for switching over | What the present rules are, and that the part about the pause is in `Source` and not in `Switchover` |
| The two paths | They skipped `Sender`, and named `Differ` and `FaultQueue` as if the driver called them, though it reaches them only through an interface |
| Words | *Stretch*, *window*, *sweep*, *hot* and *set aside* were not in the glossary, and *rewritten* had its old meaning |

The documents now say all this. Two things still mislead, and are in the code. *Last pass* means the pass over the
paused VM, but in `Switchover` the latest of precopy. And `BlockTable` keeps its marks for *heavy* ranges, which have
much to send, in `rewritten_`.

## Names
Older commits use the old ones.

| then | now | then | now |
| --- | --- | --- | --- |
| Stock | BlockTable | Demand, Faults | FaultScheduler, PendingFaults |
| Cargo, Flight | Payload, InFlight | Keep, Hurry | CleanBitmap, Prefetch |
| Examiner | Differ | AckTimer, rescue | RetransmitTimer, retransmit |
| chore, wind up | task, clean up | berth | attempt |
| Links, Redial | LaneStatus, Reconnector | Reception, Switchboard | Acceptor, LastAnswers |
| Vigil | CpuLatencyRequest | RollCall, Doorbell | Watchdog, EventFd |
| Standing, HereMap | VmState, PresenceMap | HoleWitness | HoleDetector |
| Office, Seat | Leader, LeaderLease | Board, Line | Placer, AgentStream |

*Settled*, for a block that will not be written again at the destination, stays, since *final* already says that a frame
was read after the pause. The API keeps its field `berth`. `Crew`, `Intake` and the pacer's words stay until that code
is replaced.
