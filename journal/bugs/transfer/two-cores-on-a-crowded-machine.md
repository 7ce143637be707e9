# Four moves on two cores lost lanes for minutes, on a crowded machine

**Open.** No answer was wrong and no VM was lost, but the moves failed or were late. It is not known whether the agents or the lab are at fault.

`./dev chaos --fast --seed 101 --migrations 1` moves four VMs at once, with both agents on the same two cores. It was played three times.

| the machine | what happened |
| --- | --- |
| Its cores were cut from 32 to 10 in mid-move, at a load of about 200 | All lanes went silent in that instant. The moves failed after 15 s, and the VMs stayed |
| 32 cores, at a load of about 130 | Every promise was kept |
| 10 cores, at a load of 150 to 540 | A few lanes dropped each second. All four moves completed, but after 125 s, and the checker allows 60 after the last fault |

In chaos the link's emulator is an ordinary process, and the agents are realtime. So the likely cause is that the emulator got no core, and the link really was silent. That was not measured.
The other explanation is that 128 lanes on two cores starve each other.

With the rest of the machine idle, the seed kept every promise three times, in 11 or 12 s, and at most 16 lanes fell silent. So the lanes do not starve each other there.
[Starving only the emulator](../../measurements/promises-under-failure.md#the-four-failures-of-chaos---peaks) gave both symptoms in `--peaks`. That was not tried with this seed, and `--fast` is not part of the soak.
Its seeds 1 to 9 kept every promise, and so did 110. That one had failed once because its cores were taken away, and its agents could not start.
