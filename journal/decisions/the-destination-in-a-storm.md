# The destination in a storm

**Problem.** With 300 vCPUs, a fault waits for all the others' turns at whatever serves one at a time. A prototype had shown that a quicker source alone leaves thin-storm at 6.2 ms, and that
it reaches 3.8 only with these changes at the destination:
1. One thread read a trap and woke another, which sent the request. Whichever lane ran first sent it, between two frames of its own, and a bulk lane sent it again.
2. A frame of patches took eight or more turns at the lock, and one more for each part in which it arrived.
3. To settle a piece, `Receiver` searched the claims of all lanes. A count of claims by chunk was meant to spare that, but it counted the piece's own.
4. vCPUs that crowd into a 64th of a VM all waited at one userfaultfd, where a wake takes 118 µs, not 18.

## One thread for traps and requests
| option | verdict |
| --- | --- |
| The thread for traps writes to a lane's connection while that lane sleeps | Not built. A connection has timers, a tail probe and a guard against floods, which all belong to one thread |
| A lane reads the traps by epoll, and a second thread stands by and looks every 2 ms | The prototype. Two readers, two places on the watchdog's roll, and a thread that polls through all of precopy |
| **The first urgent lane's thread is the thread for traps** | Built. `TrapServer` has no thread. That lane calls it between frames, while it waits for another writer, and while it is down |

A trap and its request share one turn at the lock. The lane waits in one `ppoll` for its socket and the 16 userfaultfds: epoll gained nothing in the prototype, and can fail to be set up.
When the lane cannot send, the core wakes another to ask. A source of the last release puts memory on that lane too. Traps then wait for one frame, and lose nothing else.

## Who repeats a request
A bulk lane used to repeat every request of a storm at once, which is what rescued it from a silent urgent channel. Now it does so only while that channel is in doubt.

**Our first rule was wrong.** As in the prototype, the doubt began when no page had been served for 2 ms. But a source that hears no request sends bulk, and with 300 pages waited for, bulk completes one of them
by chance every millisecond or two. So the queue never stood still, and each request waited 10 ms to become overdue. That served pages too, and so it went on. Only a new scenario, storm-silence, showed it:

| storm-silence in the simulator, 6 to 8 seeds | p99, ms | slowest, ms |
| --- | --- | --- |
| A bulk lane repeats everything | 8.1 to 8.9 | 9.0 to 9.7 |
| It does so after 2 ms with no page served | 8.1 to **18.9** | 8.6 to **31.9** |
| **It does so after 2 ms with no urgent frame, or once a request is overdue** | 7.6 to 8.1 | 8.7 to 9.4 |

The doubt lasts 50 ms. The lane that asks holds the timer, and wakes the bulk lane, which before had to be running already.

## The source's part of a silent channel
With real agents the slowest fault took 43 ms by the second rule, and **still 40 by the third**, where the simulator had 9. Its threads are never late. We suspected the budget for copies, but a log of each rescue showed
that no copy was refused. A frame is overdue only after three times the hosts' lateness, and a storm raised that timeout to between 4 and 10 ms. The copy then went to another silent lane, and waited as long again.

Lanes that are only late do not all stop together. So if two urgent lanes are a millisecond late, and none has brought an acknowledgement for as long, they take no more pages, and bulk stops resting.
Once a later frame has arrived on a bulk lane, neither the path nor the whole host has stopped, and their pages are sent again at once (`Flights::is_urgent_silent`).

| storm-silence, in turn; all four runs were void | the agent's slowest fault, ms | the guest's p99 | sent again after the cut, MB |
| --- | --- | --- | --- |
| by timeouts | 14.8, 19.2 | 13.5, 15.6 | 14.3, 13.4 |
| by silence | 9.0, 12.0 | 8.5, 12.9 | 5.9, 8.3 |

## Four turns for a frame
They are: to claim the blocks, to settle them, after placing, and to acknowledge. Patches are read aside, so they claim nothing until all of them are here, and one that is stuck halfway takes no block from an earlier copy.
In the middle of a frame, a lane asks the core for news only every 250 µs. The last two turns could be one, but a placed page would then count as waited for until the lane can send.
Each urgent lane touches 512 KiB of its buffer when it starts, and not in the first storm.

## What each gains by itself
**Not searching claims.** The time under the lock to settle one frame, while 16 lanes each hold one. The best of five, in a loop over `Receiver` alone:

| pieces in a frame | before | now |
| --- | --- | --- |
| 32 | 13.9 µs | 1.2 |
| 124 | 171 | 4.7 |
| 256 | 823 | 9.8 |

**4,096 stripes for small pages**, in place of 64 for each region. untuned/crowded-corner, in turn, on 22 cores of a machine whose other 10 were busy. A star marks a void run.

| | p99, ms | median | faults | late, s |
| --- | --- | --- | --- | --- |
| 64 stripes | 27.5, 33.3, 29.2 | 4.2, 4.6, 4.1 | 6,244, 5,876, 7,451 | 0.11, 0.13, 0.14 |
| 4,096 | 6.1, 6.6, 9.2\* | 2.1, 2.2, 3.1\* | 16,729, 15,550, 16,926\* | 0.05, 0.06, 0.17\* |

The 4,096 are for the whole VM, since a process may have only 65,530 mappings. Huge pages keep 64 for each region, or 16 if there are more than 16 regions: each stripe that is opened costs the pause a system call.

**One thread and four turns** were timed only together with those two, and before the source was quicker. On small-page-storm, on the same 22 cores but not in turn, the guest's p99 was 7.4 and 11.3 ms without them, and 11.3\* and 12.3 with them.
The simulator gives thin-storm 3.8 to 3.9 ms either way. So they show no gain by themselves, as the prototype had foretold.

## Chaos at the peak
`./dev chaos --peaks` cuts the urgent channel, and within 12 ms the lanes that its pages are sent again on. 40 of 42 episodes kept every promise, and 35 of 37 runs of its test on two crowded cores. Its test passed once each in the release build and under both sanitizers.
The four others all fell into one minute in which some 260 busy threads had ten cores. The link's emulator has ordinary priority, and lanes heard nothing through it for 200 ms, again and again. Two moves then failed in precopy, before any fault
had been injected, and their VMs stayed. Two completed only after the test had given up at 60 s, so their memory may not have been compared, and we did not keep their whole records. [Starving only the emulator](../measurements/promises-under-failure.md#the-four-failures-of-chaos---peaks) later gave both symptoms, with every move's memory identical.

## Faults that the source cannot account for
Under ThreadSanitizer on crowded cores, `explain` lacked the source's part of some faults, and test_explain.py failed in 2 of 6 runs. The destination traced a frame of patches by its whole extent,
and so named frames that lacked the page. Both hosts now trace a frame by its runs, and 16 of 16 runs passed.
Our first guess was another race: a destination that ends between two of its observer's looks never tells the source of its last slow faults. The source now appends its part of those in the debrief.
That alone left 4 of 18 runs failing, and the race itself was never seen.
