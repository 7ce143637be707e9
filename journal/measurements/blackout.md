# Where the blackout goes

**Problem.** The *blackout* is the downtime, from the pause at the source until the VM runs at the destination. Two
figures looked like regressions. Under QEMU ours had gone [from 27 ms to 36](qemu-comparison.md), while that of QEMU's
own migration went from 39 to 32. And on 12 cores the lab's stand-in guest had seen 30 to 58 ms.

**Options.** We timed each step, in both agents, our library and the QEMU adapter. We also tried holding back background
transfer (*bulk*) during the pause.

**Choice.** We found no regression, bulk goes on, and one monitor command was removed. No disk is touched between the
pause and the resume, and no round trip can be spared.

> **Older figures.** Since [short-passes](../decisions/short-passes.md), the pause also sends the last dirty memory if that fits.

## Under QEMU
Six moves of a 1 GiB guest with 8 busy threads, on 32 quiet cores.

| from `STOP` | median, ms | range |
| --- | --- | --- |
| QEMU writes its device state | 4.5 | 3.7 to 6.5 |
| We carry those 385 KB to the other QEMU, and give it `stop` | 6.4 | 5.6 to 8.4 |
| QEMU loads them, and waits for a page or two | 11.3 | 7.9 to 14.6 |
| The handover's round trip | 1.2 | 1.2 to 1.6 |
| `cont`, up to `RESUME` | 1.8 | 1.0 to 2.2 |
| all | 25.3 | 20.1 to 30.7 |

So about three fifths are QEMU's, and so is most of the spread. On another machine, with one busy thread, 8 GiB took as
long as 1 GiB: 17 to 18 ms. There the comparison's own `perf` made it 20.6 ms where it was 16.9, in medians of four.

**We found no regression.** Five more runs of the comparison, on a machine whose host was busier, gave 41 ms (38 to 57)
against QEMU's 51 (49 to 71). Both movers vary from machine to machine by more than they differ, and three runs cannot
rank them. The old commit was not run again, so a loss of a few milliseconds is not ruled out.

## The stand-in guest on 12 cores
`light-storm-2m` with 4 GiB, where other work used half of those cores. The VM is resumed after about 4 ms. The rest is
its 300 vCPU threads waiting for their first turn on a core, behind our real-time threads, which are hashing blocks. In
the lab that includes the source's threads, which would be on another host. Medians of six runs in turn:

| | blackout, ms | range | slowest fault, ms |
| --- | --- | --- | --- |
| as it is | 21.7 | 12.6 to 42.6 | 57 |
| `threads.realtime = false` | 14.1 | 7.1 to 18.0 | 58 |
| `threads.cpus` set to the shared half | 12.8 | 9.1 to 19.2 | 84 |

## Holding bulk back, which was not kept
Our guess was that our hashing slows the VMMs. So from the pause until the destination owned the VM, bulk got one
connection (*lane*), or none.

| medians, ms | all lanes | one | none |
| --- | --- | --- | --- |
| QEMU on 32 cores, six runs | 25.3 | 23.1 | 25.6 |
| stand-in on 12 cores, eight runs | 17.8 | 18.4 | 16.1 |
| ...of which until the VMM has resumed | 4.4 | 3.8 | 3.5 |

On six cores, seven runs gave 9.1 ms with all lanes and 9.2 with one, and the slowest fault rose from 49 to 56 ms,
perhaps since bulk had lost its head start. Only on six cores beside a saturated machine did it seem to help, in two
runs each.

## What was changed, and what is left
An arriving QEMU is no longer asked for its status before `cont`, which took up to 1 ms. The state is copied nine times,
mostly into fresh memory, at about 0.4 ms a time. Mapping it instead might save 1 or 2 ms, and was not tried.
