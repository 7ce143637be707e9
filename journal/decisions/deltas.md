# Deltas: where the tags live, and what makes a patch safe

> **Partly replaced.** The source now keeps the tags of all of a VM, as far as half of the host's available memory allows. At 48 GiB, passes cleaned 3.1 to 5.0 million blocks a second
> with tags kept, and 2.3 with tags asked for. Blocks of zeros take none, since the table stores how tags differ from theirs.

**Problem.** A row update changes a few hundred bytes, and we sent 4 KiB. So SQLite, and the scenario small-updates, dirtied blocks faster than
the link carried them, precopy could not converge, and the database stood still for a second or three of postcopy. To send less, the source has to
know which parts of a block the destination already has.

**Options.** Both use a 16-bit *tag* for each 256-byte slice of a block. The source can keep the tags of what it has sent, for a 128th of the VM's
size. Or it can ask the destination for the tags of each dirty block, as rsync does, which stores nothing but takes a round trip and a second
reading of the block.

**Choice.** Both, over one table of tags. The source keeps as many as fit in `migration.tag_memory`, by default those of 24 GiB, and asks for
the rest. Keeping is clearly better where dirty blocks come by the million a second, and asking keeps a VM of 768 GiB within our limit on memory.

[delta-trial](../measurements/delta-trial.md) has the size of slices and tags, rows that shift, compression and the review of the cryptography.

## Kept against asked
SQLite ran without TLS and small-updates with it, and no page was lent. On a quiet machine of 32 cores, in turn, three runs each; the host held the machine up for at most 3.6 s in a run of 80 s. This was the first build: six
bulk lanes, no prefetching and no search for shifted rows. Each cell is the median and the worst. "Before" is from single earlier runs on another machine.

| SQLite | | outage s | slow s | lost s | total s |
| --- | --- | --- | --- | --- | --- |
| uniform-2m | before | 1.02 | 2.84 | 3.86 | |
| | kept | 0.15 / 0.17 | 1.01 / 1.10 | 2.1 / 2.2 | 5.0 / 5.0 |
| | asked | 0.10 / 0.15 | 1.34 / 1.66 | 1.8 / 2.2 | 5.5 / 5.6 |
| skewed-2m | before | 0.14 | 2.29 | 2.90 | |
| | kept | 0.21 / 0.23 | 0.63 / 0.63 | 1.7 / 1.8 | 4.5 / 4.5 |
| | asked | 0.11 / 0.13 | 0.88 / 0.89 | 1.9 / 2.2 | 4.7 / 4.9 |
| skewed-1g | kept | 0.18 / 0.22 | 0.67 / 0.68 | 1.6 / 1.7 | 4.3 / 4.3 |
| | asked | 0.14 / 0.18 | 0.84 / 0.85 | 1.8 / 1.9 | 4.5 / 4.5 |

| small-updates | late s | postcopy s | total s | link GB | cores, source and destination | extra MiB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 3.4 | 3.1 | 18.7 | | | |
| kept | 0.15 / 0.15 | 0.08 / 0.08 | 10.4 / 10.5 | 20.5 / 20.5 | 4.7 and 3.4 | 234 |
| asked | 0.73 / 0.82 | 0.71 / 0.77 | 14.0 / 14.6 | 23.0 / 23.3 | 4.7 and 3.9 | 116 |

So for SQLite either will do. small-updates dirties two million blocks a second, and there 128 MiB of tags buy a postcopy that is nine times shorter.
For a VM of 768 GiB they would be 6 GiB. That was over the limit of the time, 256 MiB and 0.5%, of which fingerprints take 0.39%. The limit is now 256 MiB and 1.25%.

At first a VM had all its tags kept or none. That made a VM of 25 GiB much worse off than one of 24, for no reason.

## Why a patch is safe
- **Tags are hints.** A patch carries the keyed 128-bit fingerprint of the new block, and the destination hashes what it has made. If that differs, the
  block is not settled, the source forgets what it knew of it, and it goes whole. So tags may be stale, torn, forged or lost. That is why the table of
  them has no lock and no valid bits, dies with the agent, and needed nothing in the ledger.
- **A patch holds new bytes, not differences.** Applied twice, in part or to the wrong base, it does no more harm than a whole block that is cut off,
  which the protocol already survived. Patches that move rows within a block are not like that, so they are checked in a copy first.
- **The same claims cover both.** A frame of patches claims its blocks as a `Chunk` does, so a late one loses to a later frame and never touches a settled block.
- The simulator has patches, with a wrong tag in one of 50, and catches four planted bugs in them.

16 bits are what faults need. With 8, a page of 35 dirty blocks would need a second round trip in about one fault of four; with 16, in one of 800. (Both are
worked out, for 2.4 changed slices a block.)

## The wrong guess: that the link would stay the limit
With deltas the link was 8% busy in small-updates' postcopy. The limit had become the lanes' cores: six of them did two million blocks a second, and
passes stopped shrinking at 80 to 200 ms. A block costs about 3 µs of a lane on an EPYC without AVX-512. A profile gave 0.4 µs for each hash, 0.36 for the tags and 0.3 for the copy.

| change | why | what it gave |
| --- | --- | --- |
| One frame for a whole batch | In a short pass a chunk has one dirty block, and a `Chunk` takes the destination's lock five times | Built so from the start, and not measured |
| Prefetch the batch's blocks, fingerprints and tags; 64 chunks in a batch, not 32 | Dirty blocks lie far apart | Little. In turn, two runs each on a somewhat busy host: postcopy 0.19 and 0.14 s before, 0.16 and 0.09 after |
| Copy a block that has probably changed before hashing it | It was hashed in place, copied, and hashed again | Measured together with the next |
| Eight bulk lanes, not six | Those that are not needed sleep | With both, passes settled at about 45 ms |

## When to pause, now that passes converge
With eight lanes, small-updates' passes settled at about 45 ms, and the pause ran out with 11,000 blocks left, some 5 ms of work. The 322 faults that
followed had a p99 of 19 ms on an idle link. We think that they waited for a core, as 64 vCPUs caught up on 32; so did local faults. One run each on a quiet machine:

| `max_blackout` | precopy ends on a pass of | blackout ms | faults | p99 ms | late s |
| --- | --- | --- | --- | --- | --- |
| 30 ms | 7.5 ms | 31 | 322 | 19.4 | 0.21 |
| 40 ms | 10 ms | 46 | 44 | 5.0 | 0.27 |
| 40 ms | 27 ms | 43 | 0 | | 0.15 |

So the default is now 40 ms. That is close to the scenarios' limit of 50, and a VM that converges easily does not use it.

SQLite with skewed keys had an outage of 0.29, 0.26 and 0.20 s when precopy ended on a pass of 7.5, 20 and 43 ms, with the same blackout. A larger threshold for all would lengthen the pause of
VMs whose passes shrink slowly. So precopy ends early only after a pass that fits the pause and is at most a quarter of the one before.

## What is left of SQLite's outage
In one run, the pause was 18 ms of an outage of 100 ms. The rest was the last passes. The shorter a pass, the more of the guest's writes trap for the dirty log,
and throughput fell from half of normal when the log came on to a tenth just before the pause. On another machine the guest was near a tenth for much of the second pass, in which the log comes on. That is probably also why asking, whose passes are slower, has the shorter outage.
