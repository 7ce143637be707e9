# Where the CPU time goes at 100 Gbit, and what is left to gain

**Problem.** At 86 Gbit the source used 7.2 cores where the hardware needs 3.3. The guess was that copies, hashes and tags cost three times their least because each byte is read twice, the second time from far caches.

**Choice.** The batch is still copied whole and then sealed: reading late gained 3%. What was built is smaller: tags in the hash's own pass with AVX2, one wake for each frame of bulk, and streaming stores.
**The guess was wrong.** Our own code is within a fifth of what these cores can do. The rest is the kernel's sockets and scheduler, and hardware threads that share a core.

Unless marked, figures are from a Zen 5 VM whose cores are hardware threads, and whose other cores were busy. Runs took turns, with TLS. They vary by about 8%, so a gain of 3% is a hint and no proof.

## The source's own work
A small program read cold huge pages and sealed them, without a socket. Medians of 41 turns, in ns for 4 KiB:

| | AVX-512 |
| --- | --- |
| Fingerprint alone, from memory | 133 |
| Seal alone, in the cache; from memory | 226; 365 |
| **Copy, fingerprint and tags of 1 MiB, and then seal** | 415 |
| The same in batches of 256 KiB | 419 |
| The same, 16 KiB at a time, just before it is sealed | 404 |

The least is 133 + 226. Reading late would also have moved the hashing to after the frame's turn on the link, which the pacer does not expect.
A profile seems to blame `Differ`'s bookkeeping for 200 ns a block. Those samples lie on loads that wait for the copy's stores to drain.

With AVX2 the tags took a scalar pass of their own. In the hash's loop they use units that were idle: the read went from 312 to 241 ns, and the whole from 547 to 466, by the best turns of two separate runs.

## A first pass on four cores
| share of the source's samples | |
| --- | --- |
| `sendmsg`, with the receiver's softirq that loopback bills to it | 37%, of which a third is allocating, zeroing and filling the socket's pages |
| Copy, fingerprint and tags | 20% |
| Cipher | 17% |
| The audit, after the move | 8% |
| Scheduling | 7%. In postcopy on eight cores, where 16 lanes share them, 20% |

## Small changes
| | CPU seconds, source + destination, of busy-2m with 4 GiB | the destination's, in a postcopy of 8 GiB at 100 Gbit |
| --- | --- | --- |
| b1b81e6d | 9.8 + 6.3, 9.2 + 5.7, 8.3 + 5.4 | |
| Before these | 7.9 + 5.3, 7.9 + 5.3, 7.1 + 4.5 | 5.43, 5.24, 5.40 |
| **A bulk reader sleeps until most of its frame is there** (`SO_RCVLOWAT`) | 7.9 + 5.1, 8.5 + 5.4, 7.1 + 4.6 | 5.35, 5.49, 5.10 |
| **That, and streaming stores to huge pages** | 7.8 + 5.0, 8.0 + 4.9, 7.1 + 4.5 | 5.32, 4.96, 5.12 |
| Those, and sends of 62 KiB in place of 52 | 7.9 + 5.1, 7.8 + 4.9, 7.4 + 4.7 | 5.40, 5.05, 5.07 |

The two that were kept save the destination about 5% together. On a Xeon, streaming stores alone had saved it half a core of 5.2.

On four cores a first pass carried 51 and 57 Gbit as it is. With BBR, sends of 128 KiB gave 52 and 46, and 256 KiB 47 and 52. Cubic gave 51 and 55, and with 256 KiB 59 and 57.
One earlier run had made cubic look 18% faster, and I nearly built a switch from cubic to BBR at the first loss on the strength of it.

## The cipher, and our own records
Built on Debian 13, with OpenSSL 3.5 and ipsec-mb 2.0. The last two rows stand for a Zen 3, and hash with AVX2 too.

| | busy-2m with 4 GiB: CPU seconds of both hosts | a first pass on four cores: the same | its Gbit, over the whole move |
| --- | --- | --- | --- |
| **Our records**, VAES with AVX-512 | 12.8, 12.6, 13.8 | 10.0, 10.3, 9.4 | 49, 46, 53 |
| OpenSSL's records, the same instructions | 15.4, 15.3, 16.5 | 12.0, 11.9, 12.1 | 42, 39, 41 |
| **Ours, [VAES with AVX2](vaes-without-avx512.md)** | 13.7, 15.3, 17.4\* | 11.2, 11.4, 11.5 | 43, 42, 41 |
| Ours, AES-NI, as the library would choose | 18.0, 16.4, 18.5\* | 15.1, 14.2, 13.6 | 32, 34, 37 |

A star marks a run in which the host stole 4 to 5%. **Our own records stay:** they save 16 to 18% of busy-2m's CPU time, and had to save 15%.

## Against QEMU 10's multifd
`./dev trial roofline --cores 8 --only first-pass --only qemu --runs 3 --memory 4GiB`, over bare loopback, with VAES and AVX-512:

| | Gbit, median | worst | cores | cycles a byte |
| --- | --- | --- | --- | --- |
| **Our first pass, with TLS** | 87.4 | 85.0 | 6.9/4.6 | 1.97/1.30 |
| multifd with TLS | 24.1 | 22.4 | 7.1/6.5 | 7.32/6.70 |
| multifd without | 95.1 | 94.6 | 4.9/2.6 | 1.28/0.69 |

That is 3.6 times its rate with TLS, and 0.92 of its rate without. Ours is paced to a link of 100 Gbit.

## Many VMs on few cores
fast-drain carried 50 to 60 Gbit on six cores while its huge pages moved, and 20 to 25 for the last third of its time, when only VMs on small pages were left. The destination was then full.
It is the kernel that takes this time, to allocate shared memory. A small program filled a memfd from several threads:

| µs of CPU for each page, and Gbit | one thread | six |
| --- | --- | --- |
| **Populate, and copy** | 4.0, at 8 | 6.0, at 33 |
| Copy, and take the page faults | 4.1, at 8 | 6.4, at 31 |
| `pwrite` | 2.7, at 12 | 5.6, at 12 |
| `fallocate`, populate, and copy | 2.8, at 12 | 9.3, at 12 |

Unmapping adds 0.4 to 0.9 to all but `pwrite`. That and `fallocate` take the file's lock, so they do not scale. Nothing was changed.
The whole drain took 5.8 s with b1b81e6d and 4.3 s with zeroing beside the pass, in one run each. No lane dropped in either.
The floor is about 5 µs for each small page, which is a third of the destination's time in that drain.

A later profile found that half of these VMs [had only three lanes](../bugs/transfer/waiting-moves-kept-three-lanes.md). Before that was cured, the source's 30 CPU seconds were 12 for sealing and sending, 6 for reading, and 5 for the audits of VMs that had left.
The destination's 26 were 9 for reading its sockets, and 7 for allocating small pages. On six cores, the lanes' work alone takes 3.5 s, against 2.0 on the wire.

## A fault on 1 GiB
fast-1g's faults all took alike, about 120 ms for 86 on the wire, and `explain` put the rest down to the source's TLS, sockets and cores. Seven lanes served the page, since the first urgent lane only listens, and bulk had the eighth core.
While the open pages lack over 16 MiB each and nothing is on loan, the first lane now carries too, and bulk rests.

| on a quiet Zen 3, in turn | slowest fault, ms | median |
| --- | --- | --- |
| Before | 125.0, 126.3, 128.5\* | 119 |
| **Eight lanes, and no bulk** | 114.3, 99.6\*, 100.8 | 98 |

A star marks a void run. The two were not timed apart. With all other changes, 2651f590 had 104.9, 106.6 and 114.0 ms. In the simulator, six other scenarios with such pages did not change.
The aim of 91 ms is not met. What is left is inferred to be the lanes' breaks, which take a tenth of their time and keep the kernel from stopping realtime threads.

## Not tried
- Allocating the small pages of a VM that has no holes while it waits for its turn. The destination had 1.5 cores to spare meanwhile, which would do half of that work. [small-pages-while-waiting.patch](small-pages-while-waiting.patch) is a draft that was never compiled.
- Zero-copy sends. They would save up to an eighth of the source's time, but loopback copies anyway, so only a real NIC can show it.
