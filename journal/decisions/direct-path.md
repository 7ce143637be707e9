# Faults at the source: a second path, or a cheaper lock

**Problem.** With 300 vCPUs, thin-storm had a p99 of 6.5 to 7.2 ms, where a bare server in this lab has 3.8. Every fault takes turns at the source's one lock. That was held for two thirds
of the time, eight threads waited for it, and the link was 55 to 65% busy. A prototype that went around the lock had 3.9 ms.

**Choice.** Faults keep their one path, through the core. Its turns are now fewer and shorter, and a storm is spread evenly over the lanes. The direct path was not built,
since the slowest faults no longer spend their time at that lock. **5 ms in every run is not yet shown:** [what ships](../measurements/where-the-time-goes.md) had 4.2 to 4.3 ms on thin-storm, and 5.0 to 5.4 on small pages.
[The prototype](direct-path-prototype.patch) applies to 78979d0c. [The trial](direct-path-trial.patch) has the switches, and the script that splits faults into stages.
It may need a hand to apply.

## The options
The p99 is in ms, on quiet machines of 32 EPYC cores. Most cells are single runs. "The destination" is [its own changes](the-destination-in-a-storm.md).

| the prototype's trials | thin-storm | small-page-storm |
| --- | --- | --- |
| as it was | 7.0, 7.0, 6.6, 7.1 | 6.1, 5.2, 5.7, 5.4 |
| 1; 2; 4 urgent lanes | 18.2; 9.5; 6.6 | 14.6; 8.5 |
| no requests on bulk lanes | 6.2 | 5.8 |
| batches twice as large | 5.9 | 5.2 |
| the direct path alone | 6.2 | |
| and one thread for traps and requests | 5.0 | 4.6 |
| and the rest of the destination, warm buffers and larger batches | **3.7, 3.8** | **4.3, 4.3** |
| a bare server with one thread at each end | 12.4 | 9.9, 10.3 |
| with seven: the floor | 3.9 | 3.6 to 4.1 |

Nobody had tried all of that *without* the direct path, or asked why a turn took so long.

**The direct path.** The lane that hears a request claims its blocks by an atomic, and puts them into a queue with a small lock of its own. Any lane sends them, books the link by another atomic, and tells the core afterwards.
It is quick because it leaves out what the core does for a fault:

| the core does this | the prototype |
| --- | --- |
| Only the latest copy of a block counts as delivered | Could lose blocks if a later copy's lane was cut |
| Acknowledgements feed the link's rate, grants and the fairness among VMs | Did not, and lost on the link of packets: 7.8 ms against 6.6 |
| Timeouts follow the path, and copies have a budget | 5 ms, without a bound |
| The order of pages, tags, the hash pool, loans, 1 GiB pages | Left to the old path, so there were two |

To end with one path, all of that would have to move behind the queue's lock. That is the same core under another lock: in a storm bulk rests, so faults contend with each other.

## Where a turn's time went
A counter at each call site, and `perf`, on thin-storm. The lock was held for **14 µs a fault**, and the link carries one in 11.

| share of the core's time | what | cure |
| --- | --- | --- |
| about half | Three trees: the requested pages by place and by turn, and read-ahead's turns. Each node had last been written by another core, and a page was looked up again for each of its pieces | A list for each chunk, a sorted deque that is entered near its end, and an array that only bulk searches |
| an eighth | `Source::step`, and a search of all lanes' batches and flights, for each request | Once for each turn, and only if some of the page is under way |
| | A turn each for requests, for every acknowledgement, for the examined batch and for the next step | A lane hands all in with the turn in which it asks for its next step |
| | Clearing 14 KiB for each batch, and visiting every lane's batch to count those that wait | Neither is done |

That leaves **about 7 µs a fault**. A turn that does nothing takes 2 µs, and taking a batch 10.

## What else changed
- **All urgent lanes work** while pages queue up and the link waits. Each wakes two more. The first only listens, since its thread at the destination reads the traps.
- **A batch of faults is sized by bytes.** Where blocks shrink to patches it has up to 240, but no more than a lane's share of what waits. A guess that is too high is not cut short, as bulk's is:
  with pieces of 64 blocks every batch would be. Such a frame waits for a shorter queue instead.
- **A lane that loses its core is relieved.** If it has faults in hand, or was woken for them, and is 1 ms late, another lane sends them. Nothing has gone on the link, so no byte is sent twice.
  Lanes that are all that slow would take one batch from each other for ever, so the patience doubles each time, and returns as batches are sent.

## The tail was then the destination's
With those changes the lock was still held for 50 to 60% of a storm, but in the run that we traced, the link was booked in full from the 5th to the 55th of its 70 ms. So each of the slowest 2% of faults was split into stages.
These are means, in ms, of single runs. The link's queue stands at the source, and is 2.3 to 2.6 ms at the floor.

| | p99 | trap to heard | heard to sent | on the way | unread | read and placed | on the worst lane |
| --- | --- | --- | --- | --- | --- | --- | --- |
| thin-storm | 5.2; 5.6 | 0.4; 0.4 | 1.5; 0.8 | 0.4; 0.4 | **2.2; 3.2** | 0.5; 0.5 | 90%; 74% |
| with two batches to a lane, and the least loaded woken first | 4.6; 4.3 | 0.4; 0.3 | 2.6; 2.4 | 0.5; 0.5 | 0.4; 0.1 | 0.4; 0.4 | 31%; 28% |
| small-page-storm, with shared batches | 5.7 | 0.3 | **0.1** | 2.2 | **2.7** | 0.2 | 97% |

A lane could have 700 µs of reading by our guess, which was 20 µs for each page. A reader that was slower, or had no core, collected dozens of pages while other lanes stood idle. So, while 32 pages are waiting or on their way,
**a lane takes no faults if it has more to read than the lanes' mean**, and the least loaded is woken first. That needs no true figure for a page, and still fills a long path.

## Small pages
Two more changes for small pages waited for a cure of the link's estimate, and have shipped since:
- **Small pages share batches.** Requests trickle in as vCPUs wake, so the old rule, eight in the queue, seldom held: 19,400 faults went in 11,500 batches. Pages on their way now count too, and a lane is woken for each eight that wait.
- **Bulk keeps to three lanes, and rests in a burst.** On small pages its sixteen threads held nine cores, and woken vCPUs waited 2 ms for one. A storm that lasts is ended by bulk, so it rests for 20 ms at most, and a fifth of the time.

With them, two fixed seeds of the simulator's family `starved`, 6 and 71, broke "true rate": a link of 10 Gbit was taken for 7.2. That check failed without them too, but less often:

| | seeds that fail |
| --- | --- |
| none of the three | 3 of 900 |
| the even spread | 3 of 900 |
| and shared batches | 7 of 900 |
| and bulk's changes | 3 of 300 |

## What each gains
Most of the timings were made on a machine with other work, or with steal. There the prototype itself had 6.8 and 8.9 ms, so the guest's p99 says little, and the link's use says more.

| thin-storm, single runs on 22 cores beside other work | link busy | median, ms | the lock, for each fault |
| --- | --- | --- | --- |
| at first | 54%, 44% | 4.4, 4.7 | 14 µs |
| the destination's changes, and cheaper turns | 76% | 2.7 | 7.7 |
| and all lanes | 81%, 75%, 85% | 3.0 | 7.3 |
| the prototype; without its direct path | 73%, 81%; 66% | 2.8, 2.9; 3.3 | |

On the quiet machine, thin-storm had 5.8 and 6.2 with the destination's changes alone, and 6.0, 6.2 and 4.4 with cheaper turns and all lanes. So those two moved the tail to the destination, and hardly shortened it.
**What ships was not timed as it is.** The quiet runs above bounded a lane by two batches, and not by the mean. The patch has only these single runs, on the busy machine:

| small-page-storm | the agent's p99 | the guest's median and p99 |
| --- | --- | --- |
| shared batches alone | 4.1 | 2.3, 9.5 |
| and the even spread, with bulk on three lanes | 2.2 | 2.1, 10.7 |
| and bulk rests while 32 pages wait | 2.5 | **1.3, 4.7** |

On the quiet machine, three void runs with a spread and resting bulk had 5.4 to 5.7. Their slowest faults lay unread for 2 ms, so the destination's cost for a small page is the next thing to look at.

The simulator charges 0.7 µs for a turn, so it shows what the policies gain without the lock. The p99 in ms, of two seeds, with a quarter of the memory. The last column has other changes of the same hour too.

| | before | all lanes, and batches by bytes | an even spread, shared batches, and bulk on three lanes |
| --- | --- | --- | --- |
| thin-storm | 3.5, 3.5 | 3.0, 3.0 | 2.5, 2.6 |
| the same with rows of 256 bytes, which go as patches | 3.1, 3.1 | 2.2, 2.0 | 1.5, 1.6 |
| untuned/moving-hot-set | 2.0, 2.2 | 1.8, 1.8 | 1.2, 1.2 |
| outrun | 9.4, 9.4 | **10.0, 10.0** | 10.0, 10.0 |
| lend-database-2m, its slowest fault | 3.0, 3.8 | 3.9, **12.4** | about the same |

Those two losses were not traced. Relieving a lane was not timed.

## What failed
- **Shared batches without an even spread** made small-page-storm worse, from 5.3 ms to 7.0, 7.4 and 8.0. The simulator and the lock's figures had both looked better.
- **Fewer lanes**, to spare the vCPUs' cores: 5.4 to 6.3 on thin-storm with four, and 7.7 to 9.2 on small pages with three.
- **Batches of 124 whole blocks**, as in the prototype: 4.5, 4.6 and 7.7, which is no clear gain. With the urgent queue they would not fit a switch's buffer of 1 MiB.
- We first took the guest's p99, which on the busy machine was twice the agent's, for all that was left. On the quiet machine the two were the same.

## No file I/O under that lock
Each handover makes a link beside the agent's socket, and reads `/proc` if the VMM has died. The core asks for that by a callback, which ran under the lock that all of a host's outgoing faults need.

| option | verdict |
| --- | --- |
| A task that returns the evidence as a value | Not built. It adds a change of thread to every pause, and "announce, look, hand over" would no longer be one step, which the rules against a second boot rest on |
| A lock for each migration beside the link's | One more lock for every turn of a fault |
| **Free the lock around the callback, and keep only that migration's threads out** | Built, in `SharedCore`. A fault pays one test of a flag, and the core is unchanged |

What remains: if a VM of the same name boots beside a source whose VMM has died in postcopy, that one VM's faults wait for the look. `vmm_lives()` still polls a pidfd under the lock, which cannot block.

## Serving part of a page, which we do not build
Where hundreds of vCPUs together outwrite the link, as in crowd, whole pages have a floor of about 27 ms. A probe mapped single blocks in place, on huge tmpfs, and collapsed the pages afterwards.
A is 22 Intel cores that others used too, and B is 32 quiet AMD cores. No run had a bad read.

| crowd | runs | fault p99, ms | late, s |
| --- | --- | --- | --- |
| whole pages, at 78979d0c on A | 2 | 50, 66 | 0.86, 0.84 |
| page lending, both void | 2 | 128, 33 | 4.7, 3.1 |
| in place, threads as vCPUs, on A | 7 | **1.4 to 6.7** | **0.015 to 0.08** |
| the same on B | 7 | 4.9 to 9.7 | 0.17 to 0.33 |
| with 14 µs at one lock for each fault: A; B | 1; 1 | 13; 10 | 0.44; 0.49 |
| **under KVM, on both** | 5 | **33 to 93** | **1.5 to 1.8** |

- Both machines have shadow paging, and 70% of the time in `KVM_RUN` went to that MMU's lock. So the gain is not shown for a real VM. Build it only if the probe's KVM mode passes on a host with EPT or NPT.
- The operator would give up the reserved pool and 1 GiB pages. Staying on hugetlb needs a shadow copy as large as what is written, which rules that out.
- It would bring 270,000 faults a second, so under 3.7 µs of each could be serial. **That design does need a path without this lock.**
- Lending collapses there because nothing is mapped at the resume: three traps in four are on clean blocks, and its budget is spent in half a second.
