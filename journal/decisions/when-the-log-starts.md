# The dirty log starts at once where comparing all memory is dear

> **Replaced.** The log is now always on [from the first pass](log-from-the-start.md). The rule below applies only if an operator lowers `migration.long_first_pass`.

**Problem.** `full-size` took 87 to 94 s, and 127 s on four cores, where it sent 84 GB for 17 GB of data. The link needs 6 s for that data.
[The log came on with the second pass](dirty-log.md#when-the-log-is-on), which therefore read all 768 GiB again.

**Where the time went.** These are single runs on a quiet machine of 32 cores with VAES, with four cores for each agent. Both have [large batches](batches-by-time.md) and [hash no zeros](one-read.md), which with [our own TLS records](own-tls-records.md) took 127 s to 70.

| log from | total s | first pass s | second pass s | sent GB | CPU s, source/destination | faults | p99; slowest, ms | `late_s` | blackout ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the second pass | 69.9 | 34.0 | 28.5 | 46.9 | 264/171 | 48 | 3.35; 3.4 | 0.04 | 46 |
| the start | 41.9 | 34.5 | under 4.5 | 32.0 | 155/142 | 26 | 3.15; 3.2 | 0.05 | 57 |

So that pass was the cause. It also gave the guest 28 s to dirty another 14 GB. The agent's memory was 3.4 GiB in both, of an allowed 9.9.
What is left is one read of all memory, at 24 GB/s on four cores. Only the VMM could spare us that, by saying which pages its guest has never touched.

**Choice.** The log is put off only while comparing takes under a second, or under a quarter of the time that the VM's data needs on the link.
Comparing is reckoned at 3 GB/s for each thread of the hash pool. So a large VM that is full of data has its log put off at 25 Gbit with five threads or more, and not on four cores, or at 100 Gbit on eight.

| option | why not |
| --- | --- |
| Always log from the start | A VM of 768 GiB of data would run under traps for four minutes, to save half a minute |
| Weigh by the VM's size alone | It takes zeros for data. `full-size` would seem to need 264 s of the link |
| Start the log in the middle of the first pass, once that has shown what it finds | What was read before has to be read again all the same, and [deciding twice once lost writes](clean-blocks.md) |
| Probe up to 1,024 chunks before the first pass | Chosen. A probe is 128 bytes, so sparse pages pass for zeros, and the log may start sooner than it need |

**Not measured:** a real guest under traps for the whole first pass at this size. The stand-in's traps cost 1 µs.
A run without the limit on cores took 31 s, but was void, as its machine lost CPU time: its p99 was 7.4 ms, its `late_s` 5.6 and its blackout 59 ms.
Both blackouts with the log from the start are over the scenario's 50 ms, and we do not know yet whether the log's start is why.
