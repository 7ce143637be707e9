# A large state travels in parts

**Problem.** The state was one frame, and the link scheduler deals in whole frames. 64 MiB take 21 ms at
25 Gbit and 537 ms at 1 Gbit, all of it ahead of any other VM's fault. That is arithmetic, not a measurement.

| option | why not |
| --- | --- |
| Keep the one frame, and pace its payload | Nothing is acknowledged until the end, so a slower link goes unnoticed, a cut starts it all again, and one core encrypts it |
| Add an offset to `State` | An older destination would skip the field, and load a part as the whole |

So there is a new frame, `StatePart`, and a version 2. A destination had no way to tell its version. It now
adds it to `Status`, behind the optional figures of lending, which are then sent as zeros. A state of one
chunk or less still goes as `State`, and so does any state to a destination of version 1.

A part on a lane that stalls is sent again only when the lane is given up, as the whole state was.
