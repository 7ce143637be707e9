# Giving memory back after a burst

**Problem.** An idle agent had 16 MiB at its start, and 461 after 16 bursts of 30 moves. Nothing was leaked.
At the first free of a large block, glibc raises its threshold for `mmap` to that size, and its threshold for trimming to twice that. Each lane's buffers, over 2 MiB, then came from its thread's arena, and stayed there. A burst has hundreds of arenas.

**Choice.** The threshold is fixed at 256 KiB, arenas have no padding and no fast bins, and the heap is trimmed whenever the last move has ended. A socket's buffer also wipes only the bytes that it has held, where it used to touch all its pages just to free them.

The source's anonymous memory, in MiB, 3 s after each of three bursts of 20 small moves. One run each:

| | after one | two | three |
| --- | --- | --- | --- |
| As it was | 158 | 230 | 278 |
| The fixed threshold alone | 59 | 82 | 83 |
| **With the trim and the wipe** | 45 | 50 | 56 |

The destination went from 121 to 26. Of what is left, up to 12 MiB is the ring of events.

## The tops of the arenas
The test of this, which allowed 48 MiB more after one burst, then failed once in a full run. My first guess was a trim that came too early, on crowded cores. It was the other way round: on two cores the source kept 28 to 31 MiB, and on 32 it kept 45 to 53.
`smaps` had all of it in 255 arenas. `malloc_trim` shrinks only the main arena's top. Any other's is shrunk by `free`, which leaves up to 256 KiB, and does nothing if a block in a fast bin lies between.
The trim then joins that block and all below it to the top, and leaves them there.

| what the source keeps of one burst, on 32 busy cores | MiB |
| --- | --- |
| As above | 53, 47, 47, 45 |
| No padding, and a top of 64 KiB at most | 17, 16, 21, 28 |
| **That, and no fast bins** | 2, 3, 3, 2, 3, 2 |

Each thread's own cache still serves small blocks, and the fault path does not allocate. The test now allows 20 MiB, so the old heap fails it every time.

| not chosen | why |
| --- | --- |
| Fewer arenas | A realtime thread would wait for an ordinary one inside `malloc` |
| A trim after every move | It locks each arena in turn, while other VMs have faults |
| A pool of buffers for all lanes | It is more code, and a lock on the fault path |
| Warming every urgent lane's buffers as it connects | That takes about 2 MiB a lane, and 32 moves may wait for their turn. They are warmed when the pause is announced |
