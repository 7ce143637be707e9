# A block is read once, and zeros are not hashed

**Problem.** The source copied a block, hashed the copy, and read it again for its tags: [0.97 cycles a byte, where one copy takes 0.14](../measurements/roofline.md).
It copied and hashed zeros too, and the destination wrote them over pages that the kernel had just zeroed.

**Choice.** One loop loads each byte once, and gives the copy, the fingerprint and the tags. With AVX2 only, the tags are a second pass over the copy, as there is no 64-bit multiply.
The results are identical, so the wire and the ledger are unchanged. The destination checks patches with the same wider hash.
A block is first compared with zeros, which for data ends at its first line. Zeros have a fingerprint that is known beforehand. The destination writes zeros only if it finds anything else.

These are nanoseconds of CPU time for a block, in a small program over 1 GiB. Each is the best of seven, taken twice, on a crowded Zen 5 whose memory was busy.

| | before | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| first pass, data | 907, 919 | 722, 690 | 675, 626 |
| first pass, zeros | 488, 641 | 255, 257 | 200, 247 |
| comparing data | 360, 359 | 313, 303 | 483, 294 |
| comparing zeros | 254, 315 | 240, 233 | 223, 207 |
| scattered patches, 256 in a batch | 1,284, 1,344 | 1,023, 1,085 | 1,207, 1,061 |

GCC 12 dropped the call of `TagStore::prefetch`, as a function that only prefetches has no effect. The store now gives the address, and the caller prefetches it.

**What did not pay.** A batch's first lines, fingerprints and tags are all prefetched at its start. Fetching them four blocks ahead instead took 1,147 and 1,219 ns for a patch, beside 1,271 and 1,063.
Having the hash fetch the block after the next took 1,339 and 1,176. Most of the time stayed in the hash's own loop.
