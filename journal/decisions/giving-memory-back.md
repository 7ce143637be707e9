# Giving memory back after a burst

**Problem.** An idle agent had 16 MiB at its start, and 461 after 16 bursts of 30 moves. Nothing was leaked.
At the first free of a large block, glibc raises its threshold for `mmap` to that size, and its threshold for trimming to twice that. Each lane's buffers, over 2 MiB, then came from its thread's arena, and stayed there. A burst has hundreds of arenas.

**Choice.** The threshold is fixed at 256 KiB, and the heap is trimmed whenever the last move has ended. A socket's buffer also wipes only the bytes that it has held, where it used to touch all its pages just to free them.

The source's anonymous memory, in MiB, 3 s after each of three bursts of 20 small moves. One run each:

| | after one | two | three |
| --- | --- | --- | --- |
| As it was | 158 | 230 | 278 |
| The fixed threshold alone | 59 | 82 | 83 |
| **With the trim and the wipe** | 45 | 50 | 56 |

The destination went from 121 to 26. Of what is left, up to 12 MiB is the ring of events.

| not chosen | why |
| --- | --- |
| Fewer arenas | A realtime thread would wait for an ordinary one inside `malloc` |
| A trim after every move | It locks each arena in turn, while other VMs have faults |
| A pool of buffers for all lanes | It is more code, and a lock on the fault path |
| Warming every urgent lane's buffers as it connects | That takes about 2 MiB a lane, and 32 moves may wait for their turn. They are warmed when the pause is announced |
