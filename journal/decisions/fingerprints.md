# Fingerprints: block size and hash

**Problem.** The kernel tracks writes for a whole huge page at a time, so one written byte would have us resend 2 MiB or
1 GiB. So the source keeps a hash (a *fingerprint*) of each block that it has sent, and resends only blocks that differ.
How large should a block be, and which hash?

**Options.** Blocks of 4, 16 or 64 KiB: larger ones need fewer fingerprints, but resend more. For the hash, GHASH alone,
or the faster NH in front of it.

**Choice.** Blocks of 4 KiB, hashed with NH and then GHASH under a secret key.

## Block size (`fingerprint_blocks`)
Each option was built. They are in commit 9e88322, where `--set trial.KEY=VALUE` selects one. Commit 1dc28ae, "Remove
the rival designs that lost", took the losers out. The machine was a 32-core AMD EPYC (CPU family 25, no AVX-512; Linux
6.18) that ran nothing else.

One run each. That machine is a VM, and its host was busy during these, so trust the bytes more than the times: at
commit 69e7fe5, database-2m with 4 KiB had 45.0 s of stall and took 12.0 s.

| scenario | block | link MB | fault p50 / p99 / slowest ms | stall s | postcopy s | total s |
| --- | --- | --- | --- | --- | --- | --- |
| light-storm-2m | **4 KiB** | 8,664 | 19.21 / 30.02 / 30.28 | 5.0 | 0.46 | 3.7 |
| | 16 KiB | 8,837 | 22.93 / 39.44 / 39.61 | 6.3 | 0.54 | 3.7 |
| | 64 KiB | 9,484 | 24.61 / 48.71 / 49.34 | 8.5 | 0.65 | 3.8 |
| database-2m | **4 KiB** | 32,504 | 11.02 / 18.39 / 24.81 | 66.9 | 1.25 | 14.6 |
| | 16 KiB | 38,128 | 10.90 / 12.38 / 40.35 | 78.1 | 1.51 | 14.4 |

Sending 8 GiB once takes 8,604 MB, so light-storm-2m resent 60, 233 and 880 MB. Both runs of database-2m missed its
limit of 13.7 s. The builds with larger blocks kept the table of fingerprints at full size, so they saved no memory
here.

4 KiB sent the fewest bytes and stalled least in both scenarios, although 16 KiB had the better p99 on database-2m. The
price is 16 bytes for each block, or 0.4% of the VM.

## The hash
A tenant must not be able to craft a collision, so the hash is keyed. These are 4 KiB blocks on one core of another
machine (EPYC family 26).

| hash | GB/s |
| --- | --- |
| **GHASH, with AVX-512**, on cold memory | 16.6 |
| its AVX2 code | 3.9 |
| GHASH, copying the block first | 7.3 |
| a hand-written probe of NH | 19.3 |

We began with GHASH, so as to write no cryptography of our own. But the benchmark machine has no AVX-512, and there
hashing a page cost as much as sending it. Now four passes of NH come first, and GHASH takes only their 32 bytes. That
is the construction of UMAC and Adiantum, with their proof, and NH is ten lines. As shipped it does 23.8 GB/s on cold
memory, and 6.8 GB/s without AVX2 (family 26).

The gain was smaller than that suggests. On family 25, light-storm-2m's slowest fault stayed at 31 to 35 ms (28 to 34
before), though its postcopy fell from 0.38 to 0.41 s to 0.26 to 0.28 s. Fourteen sending threads now compared about
31 GB/s together, which looked like the limit of the memory ([it was not](hash-pool.md#wrong-guesses)), and six of them
were doing so for background transfer. See [threads-and-polling.md](threads-and-polling.md) for what came of that.

Fingerprints are taken at the source from the very copy that is sent, so they did not cross the link until [deltas](deltas.md) came to need them.

## The wrong guess
We first copied every block and then hashed it, since the guest may write between hashing and sending. But only a block
that is sent needs the copy. Memory is now hashed in place first: if the guest writes just then, the next scan for
written pages says so. [threads-and-polling.md](threads-and-polling.md) has the gain.
