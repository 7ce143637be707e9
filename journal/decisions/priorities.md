# Which thread gets a core, and who may hold a lock

**Problem.** In reserved-cores and convoy, [most of a slow fault's time](../measurements/first-scorecard.md) went on waiting for a core or a lock. There were three causes.
All lanes and the hash pool had one real-time priority, so a fault's thread waited behind bulk. With fewer than 8 cores none had it, even if those cores were the agent's own.
And threads of ordinary priority, such as the sampler and the API's, take the locks that faults need, and can lose their core meanwhile.

**Options** for the locks: a mutex that inherits priority, or raising an ordinary thread for as long as it holds the lock.

**Choice.** The second: inheritance made every figure far worse. Threads that serve faults now have a higher priority than those for bulk, the pool has threads for each,
and an agent with cores of its own uses real-time priority however few they are.

## Inheritance lost
It is the textbook's answer, and we expected it to cost nothing. It is in commit f40dd80, and 0b82a57 removes it. Three runs each, in turn with d463418, on a quiet machine:

| | before | with inheritance |
| --- | --- | --- |
| busy-2m: fault p99, ms | 3.4 to 3.8 | 97 to 145 |
| busy-2m: link busy | 96 to 97% | 37 to 51% |
| logged-database-2m: total, s | 8.8 to 9.0 | 33 to 65 |
| drain: total, s | 11.0 to 11.4 | 176 to 185 |
| full-size-1g: slowest, ms | 346 to 348 | 774 to 848 |

The kernel hands such a mutex straight to its first waiter, which is asleep. Nobody else may take it until that thread has woken, which in a VM is slow beside the microsecond for which these locks are held.
So once one thread has slept on the lock, all do: a convoy. An ordinary mutex lets a running thread take it meanwhile.

One of those runs of full-size-1g also failed, with a vCPU that waited for a minute. Its logs were not kept, and we have not seen that with the ordinary mutex.

## Raising the holder
`EagerMutex` gives an ordinary thread the priority of bulk before it takes the lock, and takes that away afterwards. It costs such a thread two system calls, and the lanes nothing.
A holder can still lose its core to a thread that serves faults. That one runs until it needs the lock, and then sleeps.

Three runs each of d463418 and 424e9d0, in turn, on a quiet machine. The latter has [other changes](ranges.md#before-and-after) too.

| | before | after |
| --- | --- | --- |
| reserved-cores: fault p99, ms | 38 to 40 | **3.6 to 3.9** |
| reserved-cores: late, s (must: 0.25) | 1.19 to 1.29 | 0.25 to 0.26 |
| reserved-cores: total, s | 21 to 22 | 13 to 15 |
| logged-database-2m: late, s | 0.09 to 0.43 | 0 to 0.02 |

In one run of convoy on another machine, which was void, the VM in postcopy had a p99 of 2.6 ms, where it had had 10 to 12. In one of the three runs of drain a VM still missed its p99.

## Two hangs that this brought
An independent audit gave an agent one core, and its precopy never ended: 217,325 passes in 45 s, with no answer to `status`. While precopy follows a writer for a lap,
passes may find nothing, and each began at once after the one before. That kept a real-time thread busy, and only the sampler, which has ordinary priority, can end a lap.
With 8 cores it had merely wasted one. A pass that finds nothing is now followed by a rest of 1 to 10 ms, and that move takes 6 passes.

The next audit gave a destination one core, and 2 of 7 postcopies hung. A lane that overtakes another waits until that has stopped writing the same blocks, and did so by sleeping for 10 µs at a time.
In a VM such a sleep takes about as much CPU time, and the waiter now had the higher priority, so the writer never ran. The waiter now blocks until it is woken.
The lesson of both: with two real-time priorities, no thread may poll at short intervals for what one of lower priority has to do. A third audit made 368 moves on one or two cores, and found no livelock.
