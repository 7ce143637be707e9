# A guest that checks and times without getting in the way

**Problem.** The lab's stand-in guest is a process whose threads pose as vCPUs, and it is the instrument for every other
figure. It must not hide a fault, add to the blackout, or be too slow to outrun the link (3.1 GB/s).

**Options.** To tell that a load faulted, it can use a threshold on time, ask pageferry, or ask the kernel. To check
what it reads, it can keep a copy of memory, checksums, or version numbers.

**Choice.** It asks the kernel, and computes each record's bytes from a version number that is kept outside the VM. The
options that lost were rejected by reasoning and never built. The figures are of what was built, on 32 cores shared with
other work.

## Did a load trap?
- A threshold on its time would count a preempted load as a fault, and miss a fast one.
- `pageferry_page_is_here()` alone would take pageferry's word for what pageferry is judged on.
- **The thread's fault count, before and after**, comes from the kernel. It costs two system calls, so it is asked only
  until a page has been seen whole and mapped.

The timed load comes before any lock. Otherwise all but one of the vCPUs that want a record would wait on its lock, and
one sample would stand for all of them. A touch that traps on several pages is one sample, their sum, because a sample
for each load would halve the figure for a record of two pages.

## What should a record hold?
A copy of memory would double the VM, and a checksum inside the record cannot see staleness. So each unit of memory has
a 4-byte version in a shared file, and its bytes are computed from that. Readers lock only after a mismatch, so a hot
record makes no queue. If the version has not changed by then, the read counts as bad even if the bytes have come right
since.

| check and rewrite 64 KiB records, flat out | GB/s |
| --- | --- |
| 1 vCPU, shmem | 10.3 |
| 8 vCPUs, 2 MiB pages | 55 and 66 |

Filling 4 GiB of 2 MiB pages took 45 ms, and verifying it 32 ms. Filling 2 GiB of shmem took 0.6 s.

## The guest's own blackout
A pause does not wake a sleeping vCPU: its state is already at rest. Resuming wakes four vCPUs, and each of those four
more. Histograms stay in the shared file, so the state is 48 bytes for each vCPU. Pause, save and resume in one process,
with no migration, nine times each:

| vCPUs | pause | blackout |
| --- | --- | --- |
| 8, flat out | 0.03 to 0.13 ms | 0.2 to 0.35 ms |
| 64, at 3,000 operations a second | up to 0.09 ms | 0.2 to 0.4 ms |
| 300, asleep between bursts | under 0.01 ms | 0.7 to 1.1 ms, once 2.4 |
| 300, flat out | 0.4 to 15 ms | 10 to 31 ms |

The last row is 300 threads taking turns on 32 cores. It is left as it is, because those vCPUs really are not running.

## A mistake
A live report showed a `done_share`, the operations finished over those due, of 1.002. What was due is counted by
replaying their seeded schedule, and vCPUs kept finishing operations during the replay. Their counts are now read first.

## Long blackouts on a crowded machine
In real moves of a 300-vCPU storm the blackout was mostly 4 to 10 ms, of which the guest's waking was about 2. While
other benchmarks ran, 7 of about 100 had 49 to 476 ms; in the six that were looked at, the VM had resumed within 7 ms.
The first guess was that a vCPU without a core held up the fixed set of others that it had to wake, so now whoever is
awake wakes the next four. That did not remove them. A test of the code that pauses and resumes vCPUs finds no lost
wake-up, and `schedstat` showed guest threads waiting 109 and 266 ms for a core, in other runs. The likely cause, not
proved, is a vCPU queued behind a spinning real-time thread.
