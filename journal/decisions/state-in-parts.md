# A large device state travels in parts

> **Partly replaced.** [Version 3 of the wire format](recut.md#the-wire) dropped `State` and the support for older
> versions that is described below.

**Problem.** A VM's device state was sent as one frame, and a frame cannot be interrupted. The largest, of 64 MiB, takes
21 ms at 25 Gbit and 537 ms at 1 Gbit, all of it ahead of any other VM's fault. That is arithmetic, not a measurement.

**Options.** Pace the one frame; add an offset to the existing `State` frame; or add a new frame for a part of the
state.

**Choice.** A new frame, `StatePart`, so that faults can go between the parts.

| option | why not |
| --- | --- |
| Keep the one frame, and pace its payload | Nothing is acknowledged until the end, so a slower link goes unnoticed, a cut starts it all again, and one core encrypts it |
| Add an offset to `State` | An older destination would skip the field, and load a part as the whole |

The new frame made it version 2 of the wire format. A destination had no way to tell the source its version, so it added
that to its `Status` frame, after the optional figures of page lending, which were then sent as zeros. A state of one
chunk or less still went as `State`, and so did any state to a destination of version 1.

A part on a connection that stalls is sent again only when that connection is given up, as the whole state was.
