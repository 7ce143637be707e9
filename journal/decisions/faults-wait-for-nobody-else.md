# A fault waits for no work that is done for someone else

**Problem.** Independent tests and a review found four ways in which other VMs stalled a fault: [moves in line](../bugs/transfer/moves-in-line-keep-all-lanes.md) after a cut or a restart, [zeroing](../bugs/transfer/zeroing-stalls-another-vm.md), and [a file's lock and the grantor's](../bugs/transfer/trap-thread-waited-for-a-vmms-lock.md).

## What each change gained
These are single series on 20 cores of a shared machine, with TLS. One VM is in postcopy beside 23 other moves, and each agent has three cores. A stall lasts until the guest has had five more faults served.

| | stall after a reset, ms: median and worst of 7 | after a kill of the source's agent: of 5 | the source's cores |
| --- | --- | --- | --- |
| Before | 120, 209 | 615, 758 | 1.43 |
| One lane of each channel, which calls last | 27, 35 | 317, 437 | 0.80 |
| And paused VMs are picked up first | 26, 35 | 177, 212 | 0.76 |
| The same beside only two moves | 21, 32 | 101, 150 | 0.26 |

The second row also has the changes to the grantor and the zeroing, which this set-up does not reach. An earlier series without them had 112 ms before and 26 after.

| | before | after |
| --- | --- | --- |
| An agent on two cores with 31 moves each way: its cores; a new move's time | 1.96; 2.8 s | 0.99; 0.2 s |
| 40 arrivals of a VM on 1 GiB pages beside a postcopy: the guest's p99 and slowest fault, ms | 3.8; 30 | 1.9; 4.7 |

The changes to the thread that reads traps and to the grantor were not timed. In the simulator, `convoy` and `fast-drain` take as long as before, to within 0.4%.

## Lanes of a move in line
| option | why or why not |
| --- | --- |
| One lane in all | An older destination would report the other channel as out of reach, and the pause needs both |
| Hang up when told to wait | Both ends count a lane that goes as a cut |
| Open all lanes if the move is first at home | Each of 32 sources has such a move |
| **One of each channel, until the turn begins or the move is first at home and alone there** | A lone move still connects while it prepares. The wire does not change |

| who calls first after a cut | why or why not |
| --- | --- |
| The accepting thread sorts its callers | It learns who calls only after the handshake, which is the cost |
| A source holds its line back until its paused VMs are up | That does nothing for a VM from another host |
| **A move in line waits 100 to 200 ms** | It needs no shared state, and spreads the line's calls |

The accepting thread is still not aged. That would give it one handshake in 75 ms, which is less than the lanes' common break leaves it, and would give it to strangers too.

What a waiting move still costs is about 1.6% of a core, of which the observer's 50 looks a second are the largest part.

## Zeroing
| option | why or why not |
| --- | --- |
| Fewer threads | One thread still holds a lock for as long, so the slowest fault stays |
| Hold the other VM's pause until the pages in hand are done | Its link would idle for up to 100 ms just as precopy ends |
| Go by the grantor's turns | A capped or stalled postcopy has no turn, and its guest still faults |
| **Go by what each destination tells its source, and bound each wait** | The notice of a pause passes that way before the source can act on it |

## Work that may block
| option | why or why not |
| --- | --- |
| A thread of its own for traps | [Each fault would wait for it to wake the lane](direct-path.md) |
| Never send memory on the first lane | An older source does, and one urgent lane has no choice |
| **The lane hands such calls to a deputy** | It costs nothing with the default lanes |

## Wrong guesses
- That fewer lanes would cure the restart too. It only halved that stall. The log then showed the paused VM attaching last of 24, 240 ms after the first.
- That the simulator could let a handover's look at a file take time, and so show who waits for it. Its operator and checks call the cores from outside any thread, and cannot wait. It now checks the rule itself: no core is entered in the waiting way with a lock held.
