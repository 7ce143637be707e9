# Long frames in precopy

**Problem.** busy-2m took 0.92 of b1b81e6d's CPU time, and had to take 0.75. The source had gained nothing from a faster cipher and a fused read.

**Choice.** While no VM on the link can fault, a frame of precopy holds the link for up to 360 µs, which is 1 MiB at 25 Gbit. The [write gate](write-gate.md) keeps the queue short meanwhile.
A lane that is late for its turn no longer wakes another, and each packet is filled.

**The wrong guess** was that the bytes cost the time. A third of it went to each *frame*, whatever its size.

## Where the time went
busy-2m with 8 GiB, which sends 17 GB, on a Zen 5 VM with AVX-512. One profile, in CPU seconds.

| | source | destination | grows with |
| --- | --- | --- | --- |
| The payload in the socket, with loopback's softirq | 4.9 | 3.3 | packets and bytes |
| Cipher, and at the destination the copy | 1.7 | 2.0 | bytes |
| Copy, fingerprint and tags; zeroing | 1.8 | 0.7 | bytes |
| Sleeping until the frame's turn, or for input | 1.2 | 1.2 | frames |
| Sleeping at the gate | 1.1 | | frames |
| Turns at the lock, and waking others | 1.4 | 0.4 | frames |
| Acknowledgements | 0.8 | 0.8 | frames |
| The rest | 1.2 | 0.7 | |
| **All** | **14.1** | **9.1** | |

With 3 GiB, bulk lanes slept 55,000 times for 22,400 frames, and 20,000 of those were at the gate, nearly all for under 30 µs. In a VM a sleep costs about as much as sealing 256 KiB.

## What each change gained
On a quiet Zen 3, three runs in turn. b1b81e6d has ipsec-mb 1.3, and the others 2.0. A star marks a void run.

| busy-2m | CPU s, source + destination | ratio of medians | fault p99, ms | most bulk ahead, KiB |
| --- | --- | --- | --- | --- |
| b1b81e6d | 64 + 50\*, 58 + 48, 56 + 45 | 1 | 3.67\*, 3.32, 3.40 | 937\*, 770, 444 |
| Before these changes | 60 + 38, 59 + 37, 55 + 35 | 0.91 | 3.33, 4.35, 3.37 | 452, 1,188, 1,302 |
| Full packets | 57 + 37, 58 + 37, 53 + 34 | 0.89 | 3.77, 3.51, 2.99 | |
| **Those, long frames and fewer lanes** | 46 + 33, 46 + 32, 42 + 30 | **0.74** | 3.45, 3.39, 2.99 | 355, 663, 313 |

The link was 94 to 97% busy in all. Long frames and fewer lanes were not timed apart on that machine.

**Full packets.** The gate flushed the stream after each slice of 128 KiB, so a slice took three packets, of 52, 52 and 24 KiB. That is why [sends of 62 KiB](cycles-at-a-hundred-gbit.md#small-changes) had shown no gain, by my reading: they still took three.
A send now has as many segments as one packet holds, and the last KiB of a slice waits for the next. fast-move-4-cores took 5.75, 5.53 and 5.42 s before, and 5.07, 5.04 and 5.07 with all three changes. Its frames had 1 MiB already.
In another series 2651f590 took 4.89, 5.02 and 5.35 s, and b1b81e6d 10.6\*, 9.64 and 8.13: 1.9 times by medians, and 1.5 in the worst pair.

## Trials
One run each on the Zen 5, with 3 GiB, while its other hardware threads were full. The unchanged code gave 1.72 to 1.94 in four runs, so only the last row is beyond doubt.
The switches are in [long-frames-in-precopy-trials.patch](long-frames-in-precopy-trials.patch), which is for 73281daa.

| | CPU s for each GB, both hosts | |
| --- | --- | --- |
| A lane that waits for its turn does not wake for acknowledgements | 1.98 | It woke early as often |
| No earlier turn for the gate | 1.90 | Sleeps moved from the gate to the pacer |
| One send for each slice | 1.86 | Still three packets |
| Bulk never calls for help | 1.67 | It cannot fill 100 Gbit |
| Help only if no lane waits for the link | 1.78 | Kept |
| That, and two usual lanes of which one may wait | 1.66 | The link was 91% busy |
| That help, and no gate | 1.77 | |
| That help, and spinning for waits under 30 µs | 1.73 | On bare metal it would cost more than it saves |
| That help, and no `recvmsg` just after one that ran dry | 1.63 | The profile allows it 2% at most. A busy reader would poll more |
| **That help, and frames of 1 MiB throughout** | **1.33** | p99 3.8 ms, and 563 KiB ahead of a fault at p99, which breaks the bound |

## What it costs
A link that stops in such a precopy has a window of 768 KiB more. The test of the window keeps its old bound wherever a VM can fault or the link is shared.
In the simulator, a switch with 1 MiB of buffer dropped nothing in precopy.

On links of packets, 2651f590 ran in turn with b1b81e6d. The host stole time in the first round.

| | b1b81e6d: p99, ms; drops | 2651f590 | has long frames |
| --- | --- | --- | --- |
| packet-busy-2m | 12\*, 3.59, 3.27\*; 0, 0, 0 | 5.05\*, 3.08, 3.21\*; 0, 0, 191 | yes |
| packet-shallow | 13\*, 3.25, 3.95; 2,604\*, 0, 29 | 4.64, 3.76, 3.36; 424, 0, 727 | no: it has no precopy |
| packet-three-sources | 22\*, 5.17, 5.35; 965\*, 61, 0 | 3.58, 3.32, 3.77; 13, 0, 1,092 | the same |
| packet-tenants | 7.1, 7.1, 6.8 | 7.9\*, 6.7, 6.4 | not once the link is found contended |

The tenants had 13.5, 13.4 and 13.6 Gbit beside the release, and 13.8\*, 13.1 and 13.1 now, against a limit of 8. No scenario has a must on drops. packet-busy-2m's aim of none was missed in one run, which was void.
All three of our largest counts are of the last round, and two of those scenarios have no long frames, so I infer a late emulator. It was not traced, and three runs cannot rule out that fuller packets drop more.

The planted bug `unpaced_bulk` had been found by chance among `mishaps`, where the gate mostly keeps the bound without the pacer. It is now looked for among `hiccups`.

## What stands in the way
The aim of 0.5 is not met. Postcopy still has frames of 256 KiB. By the last row above, long frames there would give about 0.65 (inferred).
That needs each slice held to its place in the pacer's schedule, and an urgent frame booked ahead of the slices that are not yet written.
Of what is left, about half is the kernel's sockets, which zero, fill and free a page for every byte sent. Only a real NIC can show what zero-copy sends would save.
