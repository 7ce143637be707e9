# Deltas on the memory of real databases

**Problem.** A patch sends only those slices of a 4 KiB block whose tags have changed. How large should a slice be, and how
wide a tag? PostgreSQL shifts its rows whenever it tidies a page, so that half of a block's slices differ though few bytes
are new. And compression is the obvious rival to all of it.

**Options.** Slices of 64 to 1,024 bytes. Tags of 8 to 32 bits. Slices that match only in place, or a rolling search for
them at every 8 bytes. lz4 and zstd, on whole blocks and on patches.

**Choice.** Slices of 256 bytes with 16-bit tags, a rolling search that backs off where it finds nothing, and words of zeros
left out. With 1 s between snapshots that sends 4.1 to 4.4 times fewer bytes than whole blocks on PostgreSQL, and 7.1 to 7.9 on MariaDB.
The limits were 1.7 and 4, and the aims 4 and 6. There is no compression: a core of it buys only 1 to 2 Gbit.

The rivals are in the commit "Try deltas and compression on the buffer pools of PostgreSQL and MariaDB". The next,
"Give the trial of deltas the shipped code, and remove its rival sizes, tags and searches", took them out.
lz4 and zstd stay in [the trial](../../lab/trials/README.md#deltas), so that they can be judged again on other processors.

## How it was measured
PostgreSQL 15 and MariaDB 10.11 each held 12.4 million rows in a pool of 4 GiB, of which 3.7 and 3.2 GiB were in use. Eight
clients ran pgbench's transaction on uniform keys, at 19,400 and 12,800 a second. Every block came out right in every run.

The machine (EPYC, family 26) was busy, at a load of 85 to 120 on 32 cores. So trust the bytes, and take CPU times to within
a third. They are one thread's, for one dirty block, on cold memory, and leave out TLS and TCP. Bytes include frames, TLS
records, requests for tags and retries, with a batch for each 2 MiB page as in a fault.
Only the pool was copied, and not the guest's page cache or kernel, which hold the database's log.

## The shipped code
| | gap | dirty MiB | times fewer | bytes forward | bytes back | source µs | destination µs | retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| PostgreSQL | 1 s | 233 | **4.44** | 927 | 40 | 1.41 | 0.54 | 6 |
| | 5 s | 1,056 | 3.90 | 1,053 | 35 | 1.57 | 0.67 | 28 |
| | 30 s | 2,998 | 3.14 | 1,305 | 34 | 1.59 | 0.74 | 65 |
| MariaDB | 1 s | 104 | **7.89** | 516 | 45 | 1.10 | 0.28 | 0 |
| | 5 s | 454 | 7.08 | 579 | 37 | 1.06 | 0.28 | 2 |
| | 30 s | 1,646 | 7.07 | 580 | 35 | 1.10 | 0.36 | 11 |
| whole blocks | | | 1 | 4,076 to 4,117 | 1 to 5 | 0.7 to 1.1 | 0.3 | |

Tags of the old block cost another 0.4 to 1.1 µs where the destination has to read it for them. Tags that the source
keeps cost 32 bytes of its memory for each block, and then only acknowledgements go back.
On the same snapshots the first shipped code, which matched only in place, reached 2.30 and 7.01 at 1 s.

The ratios move with the rate of transactions, probably because the pools hold logs of redo or undo, which are all new.
These are further runs, on a busy machine too. In the last two a quarter of the transactions also replaced a row's text (`--rewrite 25`).

| | transactions a second | 1 s | 5 s | 30 s |
| --- | --- | --- | --- | --- |
| PostgreSQL | 12,500 | 4.11 | 3.68 | 3.28 |
| MariaDB | 21,200 | 7.06 | 7.57 | 6.59 |
| PostgreSQL, with new text | 20,000 | 4.26 | 3.72 | 3.05 |
| MariaDB, with new text | 34,200 | 5.06 | 5.52 | 4.28 |

## The rivals
These are on the same snapshots, at 1 s. The rivals hash a block once where the agent then did so twice, so compare their
times only with each other. The memory is the source's, if it keeps the tags.

| slice | tag bits | search | times fewer: PostgreSQL | MariaDB | bytes back | memory | source µs | destination µs | blocks retried |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 64 | 16 | none | 2.82 | 13.05 | 146 | 3.1% | 0.87 | 0.60 | 0.03% |
| 128 | 16 | none | 2.61 | 9.48 | 81 | 1.6% | 0.81 | 0.54 | 0.01% |
| 256 | 16 | none | 2.29 | 6.63 | 49 | 0.8% | 0.85 | 0.54 | 0.01% |
| 512 | 16 | none | 1.97 | 4.38 | 33 | 0.4% | 0.83 | 0.66 | 0.01% |
| 1,024 | 16 | none | 1.59 | 2.68 | 25 | 0.2% | 0.79 | 0.55 | 0.005% |
| 256 | 8 | none | 2.18 | 6.33 | 36 | 0.4% | 0.78 | 0.53 | 2.3% |
| 256 | 12 | none | 2.29 | 6.62 | 42 | 0.6% | 0.78 | 0.51 | 0.14% |
| 256 | 32 | none | 2.29 | 6.63 | 81 | 1.6% | 0.80 | 0.52 | 0 |
| 256 | 16 | single | 4.21 | 6.48 | 51 | 0.8% | 1.12 | 0.61 | 1.4% |
| 256 | 32 | single | 4.48 | 6.62 | 81 | 1.6% | 1.10 | 0.58 | 0 |
| **256** | **16** | **paired** | **4.41** | **6.62** | 49 | 0.8% | 1.47 | 0.80 | 0.01% |
| 256 | 12 | paired | 4.38 | 6.57 | 42 | 0.6% | 1.07 | 0.58 | 0.18% |
| 512 | 16 | paired | 3.00 | 4.37 | 33 | 0.4% | 1.07 | 0.70 | 0.005% |
| 128 | 16 | paired | 6.29 | 9.39 | 81 | 1.6% | 1.21 | 0.60 | 0.02% |
| 128 | 8 | paired | 4.46 | 7.88 | 56 | 0.8% | 1.22 | 0.67 | 6.4% |
| 64 | 16 | paired | 8.10 | 12.67 | 146 | 3.1% | 1.45 | 0.86 | 0.03% |

All but the column for MariaDB are PostgreSQL's. The chosen row's times were 1.17 and 0.67 in an earlier run.

- **Tags.** Narrow ones cost few bytes, but a retry is another round trip. A fault on 2 MiB has about 40 dirty blocks, so with
  8 bits 61% of faults would pay it, with 12 bits 5.6%, and with 16 bits 0.5%. Only the last stays out of the p99.
- **Slices** of 128 bytes would send 30% less, for about the same CPU time and twice the tags. We kept 256: both aims are met,
  and the source's memory for tags then covers twice as much of a VM. Try 128 first if bytes matter more one day.

## Making the search cheap
A tag is the top 16 bits of the sum of word[i] · r^(i+1), modulo 2^64. One running sum over the block then gives the tag at
each of the 481 places for one more multiplication. That is plain C++, and the C library's `wmemchr` brings the vectors.

Looking for 16 tags of 16 bits at 481 places finds some by chance, as the row "single" shows. Wider tags would double
their memory. Instead a slice counts as found only beside its neighbour, as in zsync. That makes 32 bits agree, and sends
under 2% more bytes than 32-bit tags.

- It costs the source about 0.3 µs for each dirty block of PostgreSQL, and the destination 0.3 µs, since a patch with moves is
  built aside and checked before it is written. It saves 866 bytes, which take 0.28 µs at 25 Gbit and 0.07 µs at 100.
  So one more core at each end buys about 23 Gbit. It pays at any rate at which the link is the limit. Where the cores are, as
  is likely at 100 Gbit, it may cost a little; sparing TLS and TCP those bytes wins some of that back, which we did not measure.
- It runs only where more than four slices differ, and thins out to one block in 64 while it finds nothing. Against the
  earlier tags, from CRC-32C, the source took 1.06 µs in place of 1.14 for a block with one changed word, and 1.30 in place
  of 1.35 for new data (medians of five runs, at a load of about 30).
- Words of zeros were a by-product. A patch needed a mask of the words that moves had covered, and 36% of the words in
  MariaDB's changed slices were zero. On PostgreSQL 2% were. It saves MariaDB 11% to 17% at 1 s, and saved 1% at 30 s in a sample.
- Rows that shift by other than 8 bytes, or into another block, are not found.

## Compression
Times fewer bytes, then µs at the source and the destination. zstd is at level 1, and each batch is packed by itself.

| | none | lz4 | zstd |
| --- | --- | --- | --- |
| PostgreSQL, first pass | 1; 0.7, 0.3 | 1.49; 7.0, 1.4 | 1.98; 11.8, 3.1 |
| MariaDB, first pass | 1; 0.6, 0.3 | 1.37; 6.9, 1.4 | 1.83; 13.0, 3.4 |
| PostgreSQL, whole blocks at 1 s | 1; 0.9, 0.3 | 1.60; 6.4, 1.2 | 2.10; 11.3, 2.9 |
| MariaDB, whole blocks at 1 s | 1; 1.0, 0.3 | 1.68; 7.2, 1.2 | 2.12; 12.6, 3.5 |
| PostgreSQL, patches at 1 s | 4.44; 1.4, 0.5 | 6.80; 2.9, 0.9 | 8.25; 4.9, 1.5 |
| MariaDB, patches at 1 s | 7.89; 1.1, 0.3 | 12.86; 1.9, 0.4 | 16.09; 2.8, 1.0 |

In every row, a core that compresses saves 1.0 to 2.2 Gbit of link. So halving the first pass with zstd takes about one core
at 1 Gbit, 7 at 10 Gbit and 17 at 25 Gbit, on a host that is full of tenants. A fault is served by few threads, and
lz4 on PostgreSQL's patches takes 1.9 µs to save 0.1 µs of a 25 Gbit wire: it breaks even at about 1.4 Gbit.

So it does pay on links of up to about 2.5 Gbit with a core or two to spare. We did not build it for those. They are not
the links that pageferry is for, and the size of a compressed frame tells an observer about its contents, even under TLS.

## Wrong guesses
- That a cheap search would need AVX-512. Waiting for memory costs more than the arithmetic.
- That tags should be summed for eight slices at once, as CRC was. That was quickest in the cache, and on cold memory took
  1.47 µs against 0.97 for the plain loop.
- That a patch could zero a slice and then fill in its words. An agent killed in between would leave bytes that are neither
  old nor new. We found no way for that to do harm, but now only final bytes are written.

## A review of the cryptography
The reviewer had not written the fingerprints, the frames, the handling of the key or the retry. The rolling tags and the
patch's format are the reviewer's own, so for those this is no independent review. It was done by reading, with the tests named.
It found no way to a wrong byte, and two statements in the documents that deltas had made false, which are now corrected.

**Can a tenant craft a collision of fingerprints?** No. Four passes of NH collide under one key in 2^128, and GHASH on their
32 bytes under two in 2^128, for any two blocks chosen without the key. All that a tenant can see, by bytes or by timing, is
whether two fingerprints were equal. Until one collides, that teaches nothing, so 2^40 tries succeed less than once in 2^86.
The hash has no branch or address that depends on the key or the data, and each migration draws a new key.

**Is the key exposed?** It now crosses the link, in a `Hello`, after TLS has checked the destination's name. Dry runs and
farewells send none. It lies in both ledgers, which the two VMMs can read and the guest cannot, and is in no log or file.
The hash is universal and no MAC: enough fingerprints of known blocks would give the key away. So **a fingerprint must never reach a
log, a report or a guest.** With `--insecure-no-tls`, whoever reads the link has the key.

**Can a patch be applied to the wrong base?** It can be tried, but it counts only if the result has the fingerprint of the
very copy that the source read. So a fingerprint needs no block number or sequence. A refused patch without moves leaves
new bytes in a block that is not settled, and the source has by then stopped trusting its fingerprint, or knows that the block
differs. A late patch is under the same rules as a late chunk. The fuzzer `patch` checks that a patch is accepted exactly when
the block comes out right: on its base, on another, and repeated.

**Tags have no key**, and collide at will: flip the top bit of two words in a slice
(`MatcherTest.TagsThatAGuestHasMadeToCollideDoNotFoolTheFingerprint`). A tenant can so have each block sent as a patch and then
whole. That is under twice the bytes of random data, and a round trip on its own faults. Honest data whose words differ only
in their top bytes collides more often than one time in 65,536, but the databases' retries show no such excess.

**What leaks?**
- Sizes now tell an observer how many slices changed, moved or are zero, and not only how many blocks. A process in the guest
  that inherits a block and watches the link can test a few guesses at 256 bytes of its old contents, once.
- Until the migration ends, a source may ask for the tags of any block, also of those that the VM has written at the
  destination since. It is trusted with that VM's memory anyway. The destination has since stopped answering for settled blocks.
