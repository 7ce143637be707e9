# Cycles a byte, before any work on them

`./dev trial roofline` on 7e9312a2, on a quiet VM of 32 cores at 3.22 GHz whose cipher does **not** use VAES. [Its README](../../lab/roofline/README.md) says what each row is.

| cycles a byte in the first pass | source | limit | destination | limit |
| --- | --- | --- | --- | --- |
| sockets | 1.25 | 0.45 | 1.07 | 0.30 |
| copies, hash, tags | 0.97 | 0.14 | 0.38 | 0.22 |
| cipher | 0.86 | 0.76 | 1.03 | 0.77 |
| sleeping, waking | 0.20 | | 0.20 | |
| page faults, other | 0.15 | | 0.04 | |
| TLS's own work | 0.18 | | 0.26 | |
| core and lock | 0.35 | | 0.26 | |
| all | 3.97 | 1.36 | 3.23 | 1.29 |

At those limits four cores would carry 76 Gbit. Sampling costs about a tenth: this run moved 24 Gbit.

| four cores a side, five runs in turn | median | worst | cores | cycles each |
| --- | --- | --- | --- | --- |
| first pass, Gbit | 26.9 | 26.2 | 3.7/3.2 | 3.56/3.06 |
| patches, million a second | 2.1 | 1.9 | 3.9/2.9 | 5,908/4,504 |
| QEMU 10's multifd with TLS, Gbit | 13.9 | 12.5 | 3.7/3.2 | 6.75/5.94 |
| the same without TLS | 54.0 | 47.7 | 2.9/1.8 | 1.39/0.85 |

So we move 1.93 times what QEMU does under TLS, and half of what it does without. On a crowded machine with VAES, the cipher's limit was 0.29.

## How it came to be measured so
- **Patches are counted without a counter.** A patch's size and what it has saved add up to a block, and `status` has both. A build with a counter of its own
  could not take turns with an older commit. Frames count as blocks too, which is an error of under 1%.
- **The limits use none of our code**, but for the library of the cipher. A limit that ran our fingerprint would move with the thing that it judges.
- **`perf` once took 14 samples of a whole pass**, and the table looked plausible. The trial had waited for its file, which exists before it samples. Now `perf` starts a
  command that says so, and a profile that covers under half of an agent's time is an error.
- The largest single symbol among the source's sockets is `post_alloc_hook`: this kernel zeroes each page that it gives to a socket.
