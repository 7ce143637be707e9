# The dry run

**Problem.** An operator wants to know how long a move would take before making it. A dirty rate cannot say: on huge
pages the kernel reports whole pages, while we send only the changed 4 KiB blocks, and a guest writes the same places
again and again.

**Options.** Use the kernel's write tracking, hash all of memory twice, or hash a sample of it several times.

**Choice.** The sample. From how fast it changes we calculate each pass of precopy, and the real rule for switching over
judges those passes.

## How to see writes
| option | cost |
| --- | --- |
| The kernel's write tracking | It makes the guest fault, counts 2 MiB for one byte, and a scan forgets what it reported, so a migration that began meanwhile would miss it |
| Hash all memory twice | At the 35 GB/s that six threads reached here, 24 s for each look at 768 GiB |
| **Hash a sample at doubling intervals** | 0.6 to 1.2 s of one core, for VMs of 2 to 16 GiB alike |

The sample has 32,768 blocks to estimate what would be sent, 64 ranges of 2 MiB to estimate what the kernel would report
and we would have to hash, and 256 chunks to estimate what precopy would leave for postcopy. It is read with `pread`,
because touching a hole through a mapping allocates a page. `forecast()` then calculates each pass, and hands it to
`Switchover`, the class that ends precopy in a real move.

## Against real runs
`./dev trial dry-run`, at commit 3aa0136: a dry run of 4 s, and then the migration. It had 16 cores of an AMD EPYC
(family 26) whose other 16 had other work, TLS, and 25 Gbit. VMs have 8 GiB on 2 MiB pages unless the row says
otherwise. Each line is one run, as predicted / **real**.

| case | total s | postcopy ms | passes | MiB sent |
| --- | --- | --- | --- | --- |
| idle | 3.00 / **2.98** | 0 / **0** | 2 / **2** | 8,192 / **8,206** |
| | 3.00 / **3.03** | 0 / **0** | 2 / **2** | 8,192 / **8,206** |
| light: 10,000 blocks a second | 3.27 / **3.38** | 9 / **0** | 6 / **7** | 8,264 / **8,280** |
| | 3.49 / **3.30** | 10 / **0** | 7 / **6** | 8,263 / **8,277** |
| a hot eighth | 3.41 / **3.44** | 35 / **39** | 5 / **5** | 9,245 / **9,273** |
| | 3.40 / **3.36** | 31 / **39** | 5 / **5** | 9,234 / **9,264** |
| database-2m, 16 GiB | 10.64 / **10.69** | 1,103 / **1,108** | 5 / **5** | 28,023 / **28,198** |
| | 10.59 / **10.93** | 1,073 / **1,131** | 5 / **5** | 28,192 / **28,199** |
| the same, told one pass | 7.30 / **7.43** | 1,320 / **1,392** | 1 / **1** | 20,225 / **20,413** |
| the same, from a sample of 0.25 s | 11.87 / **10.77** | 1,168 / **1,110** | 5 / **5** | 31,551 / **28,124** |
| rewriting everything | 8.59 / **9.29** | 2,765 / **2,763** | 4 / **4** | 24,437 / **24,621** |
| | 8.54 / **9.01** | 2,724 / **2,762** | 4 / **4** | 24,317 / **24,618** |
| light, 75% zeros | 1.71 / **1.43** | 28 / **4** | 5 / **6** | 2,121 / **2,272** |
| | 1.37 / **1.60** | 14 / **4** | 6 / **8** | 2,120 / **2,279** |
| light, no precopy | 2.99 / **3.00** | 2,812 / **2,830** | 0 / **0** | 8,192 / **8,260** |
| light, 2 GiB on 1 GiB pages | 1.06 / **1.00** | 99 / **56** | 3 / **3** | 2,067 / **2,074** |
| light, 4 GiB on 4 KiB pages | 2.85 / **3.05** | 145 / **198** | 4 / **5** | 4,127 / **4,135** |
| 40,000 blocks a second, 4 GiB, 5 Gbit | 8.71 / **8.46** | 165 / **99** | 4 / **4** | 4,802 / **4,801** |

- Totals are within 11%, except with zeros (20%). There hashing sets the pace, and not the link, and the dry run's
  measurement of that speed varied almost twofold between runs.
- A postcopy of over a second is within 6%. A short one is within 70 ms, so the dry run cannot tell a few milliseconds
  of postcopy from none.
- The sample of 0.25 s stands in for a large VM, whose first pass is far longer than any sample. The measured curve of
  changed memory over time is then extended as if unchanged memory kept its chance of being written, which errs upwards.
- No VM over 16 GiB was compared. At 768 GiB one sampled block stands for 24 MiB.

The constants in `forecast.cc` and `dry_run.cc` were fitted to earlier runs of five of these cases (idle, light, the hot
eighth, zeros and 4 KiB pages) on the same machine, so expect less on another. Only the speed of hashing is measured on
the spot. Nothing measures the link: a dry run must not load it, and so takes the rate that the agent's pacer currently
assumes.

## Wrong guesses
- **One curve for the whole VM.** It predicted 637 MiB for the second pass of "a hot eighth", which sent 903. The hot
  range lay first in memory, so it had a whole pass in which to get dirty, and not half of one. Each sixteenth of memory
  now has curves of its own.
- **Six threads hash guest memory three times as fast as one core hashes its own buffer.** That gave about 60 GB/s, and
  they reached 35. So "light" was predicted to take 4 passes, and took 6 to 8.
- **Zeros cost nothing while the link is busy.** They come in runs of whole pages, during which it is idle: the first
  pass took 927 ms, and not 718.
- **Small pages are allocated at 5 GB/s, and mapping them costs nothing.** It predicted a total of 2.28 s where the real
  one was 2.92, and no postcopy where there was one of 173 ms.
