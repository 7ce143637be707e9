# Saying where a slow fault's time went

**Problem.** The same scenario had a p99 of 2 ms in one run and 100 in the next, and the documents admitted an unknown cause 22 times.
A frame passed 13 gates, which all gave the same `Wait`. A throw-away trace found most causes in an hour, and was then gone.

**Options.** Carry timings in every frame and sum them as they go. Or record what each thread does, and work out only the slowest faults afterwards.

**Choice.** The second. Each host has one ring of events. Fifty times a second the observer looks for new members of the ten slowest faults, splits each
among causes while the ring still has it, and keeps the events around it. The link's idle time is summed as it happens, since that needs no history.

## The ring
| option | why not, or why |
| --- | --- |
| Timings in each frame | It would explain every fault. But a page is under way on several lanes at once, so the source would have to guess at each moment which of them the fault waits for. And it changes the frames on the fault path |
| A ring in the core, under its lock | The observer would copy thousands of events under a lock that faults need |
| A ring for each migration | It would not show the other VMs' frames that a fault waits behind |
| One ring for the host, without a lock | Chosen. An event is one `fetch_add` and six stores. It takes 12 MiB |

Each change of activity also reads the thread's CPU time, which is a system call. Without it, slow hashing and a thread that did not run look the same, and an operator does different things about them.

## Splitting a fault
The frame that completed the page is followed backwards. Each host accounts only for the stretches between its own kernel's stamps, so **no clocks are compared**.
What is left lies between the two kernels: the wire up to one round trip, and the network beyond that. This needed stamps at the source too, which it had lacked.

Many things overlap, so each claims the time in which it held the fault up, and the claims have ranks. The page's own bytes on the wire come first, and then the stalls of the threads that hold it.
Bulk comes last, and claims only what a frame of the page really waited for: bulk fills any idle link, so it would otherwise take the blame for every gap, our own bugs included.

## Why the link idled
Each `Wait` has a reason, which is that of the gate that opens last. A gap goes to what the lane that ends it was doing meanwhile. Time after its deadline is a late thread.

## Wrong guesses
`tests/reporting/test_planted_delays.py` plants sixteen delays from outside the agents. All were named rightly at the first run, but three only barely, and repeating them showed a wrong answer.
- **That the kernel says when a request arrived.** It says when the last of what was read did. An agent that was stopped for 2 s reads the request together with a later heartbeat,
  and half the time was blamed on the network. So stalls before the stamp count too. The observer wakes most regularly, and shows when the whole agent did not run.
- **That a wait for a lock is the lock's fault.** An agent that is stopped while one thread waits for the lock showed 99% "lock". If sleeping threads were overdue for as long, it is now "core".
- **That a request counts once it is read.** The lane that read it may then wait for the lock. Nobody claimed that time, and half of a held lock went to bulk.
- **That a lane which is not up is a cut.** Under loss the last lanes connect late, and 41% of a fault went to "no lane". Only a lane that has been up counts now.
- **That a lane without work knows why.** It had said "other lanes have it" and gone to sleep, while those waited for a cap. It now takes their reason.
- **That the measured rate is the wire's.** Under loss it fell from 25 Gbit to under 0.1, and 65% of a fault of 892 ms was "on the wire", with the advice to use smaller pages. The wire now counts as at least `link.rate`.
- **That waiting out a queue is all the network's.** Reports that came a millisecond late made a wait of 210 ms, behind one frame of our own bulk, count as that. Our bulk now claims its part.

## What recording costs
We sampled both agents' stacks with `perf`, in one run each, on a busy machine. The last column has every reading of the clock, though most are not for recording, so the sums are upper bounds.

| share of the agents' CPU, % | the ring | threads' CPU time | the observer | the clock |
| --- | --- | --- | --- | --- |
| busy-2m | 0.16 | 0.64 | 0.34 | 0.91 |
| database-2m | 0.13 | 0.24 | 0.57 | 0.91 |
| lend-database-2m | 0.14 | 0.27 | 0.69 | 1.05 |
| storm-2m | 0.28 | 1.28 | **2.56** | 1.80 |

That is about 2%, against a limit of 3, but 4 to 6% in the storm. Most of that is the observer, which reads the ring again whenever the slowest faults have changed. It does so at ordinary priority.

## What it does not see
- A wait before the agent has read the trap, and the vCPU's own wake-up. The guest's figure is higher by those.
- Which other source filled a queue. That is "the network".
- The start of a fault that outlasts the ring, which holds a second or two of a full link. That is shown as unexplained.
