# TLS streams: how much one core can carry

> **Replaced** by [a record layer of our own](own-tls-records.md). OpenSSL still makes the handshake.

**Problem.** Every byte of a VM is encrypted once and decrypted once, and 25 Gbit is 3.1 GB/s. So the speed of one TLS
connection (a `Stream`) decides how many connections and cores an agent needs.

**Options.** OpenSSL's own AES-GCM or a faster one, and several sizes of writes and reads.

**Choice.** OpenSSL's record layer with intel-ipsec-mb's cipher, writes of 64 KiB, and 256 KiB of read-ahead. One core
then sends 2.75 GB/s, or receives 2.86. [A record layer of our own](own-tls-records.md) has since replaced that.

## How it was measured
One connection on loopback, with a thread at each end. A frame is a 50-byte header and 256 KiB, read from and written to
scattered places in 1 GiB of transparent huge pages, so neither end finds it in a cache. The variants took turns, 64 MiB
at a time, 81 times. Figures are GB/s of each thread's CPU time: the median, and the quartiles. On loopback the sender
also pays for much of the receiver's TCP. The machine was busy (load 17 on 32 cores), so compare rows and do not read
them as records.

| variant | sender | receiver |
| --- | --- | --- |
| OpenSSL 3.0's own cipher | 1.92 (1.33 to 2.07) | 1.39 (1.33 to 1.47) |
| **intel-ipsec-mb's cipher**; 64 KiB sends, `MSG_MORE`, 64 KiB read ahead | 2.72 (2.04 to 2.81) | 2.61 (2.31 to 2.82) |
| the same, but 32 KiB sends | 2.63 (2.05 to 2.74) | 2.61 (2.43 to 2.85) |
| 128 KiB sends | 2.99 (2.19 to 3.10) | 2.80 (2.49 to 2.93) |
| no `MSG_MORE` | 2.53 (1.80 to 2.65) | 2.60 (2.43 to 2.70) |
| 32 KiB read ahead | 2.80 (2.13 to 2.95) | 2.39 (2.20 to 2.67) |
| **256 KiB read ahead, which we ship** | 2.75 (2.15 to 2.96) | 2.86 (2.59 to 2.96) |
| prefetching 2 KiB of the next record's source | 2.67 (2.15 to 2.79) | 2.70 (2.39 to 2.83) |
| prefetching all of it | 2.65 (2.04 to 2.72) | 2.67 (2.50 to 2.81) |
| prefetching the destination | 2.74 (2.25 to 2.84) | 2.65 (2.43 to 2.84) |
| 64 runs of 4 KiB in place of one run | 2.57 (2.02 to 2.73) | 2.51 (2.30 to 2.62) |
| no TLS | 3.63 (3.18 to 4.03) | 5.42 (5.02 to 6.03) |

Writing, flushing and reading a 50-byte frame took 9 µs, and 7 µs without TLS. Connecting took 1.6 ms for both ends
together. A handshake that a stranger leaves half done holds 77 KiB of heap.

## What we chose
- **OpenSSL's record layer, with intel-ipsec-mb's cipher.** On 16 KiB, `openssl speed` gave 2.2 to 2.3 GB/s here (5.4 in
  an earlier probe), and intel-ipsec-mb, which uses VAES, gave 11.1 to 11.7. A small provider (`fast_gcm.cc`) joins the
  two, in a library context of its own. The price is that this glue is ours to get right, so a test compares it with
  OpenSSL's cipher at every record size, and another checks that every flipped bit is noticed. It can go once the
  system's OpenSSL is as fast.
- **64 KiB sends.** 128 KiB saves the sender a tenth, but the first byte of an urgent chunk would wait twice as long for
  its encryption. Fault time matters more. That wait was not measured.
- **`MSG_MORE` until the flush.** Four records are just over the largest packet, and the kernel would otherwise send the
  remainder by itself.
- **A new key every 65,536 records.** RFC 8446 allows one key about 360 GiB, which is less than a large VM, and OpenSSL
  does not count.
- **Large socket buffers, and autotuning too.** `SO_SNDBUF` and `SO_RCVBUF` turn autotuning off, and without privilege
  are capped far below it. `SO_BUF_LOCK` turns it on again. With privilege, a new connection took over 8 MiB that nobody
  read.

## Wrong guesses
- Prefetching cold memory gained nothing, at either end.
- We expected a cipher that is five times as fast to gain more than it did. The cipher is now under a fifth of the
  profile. The rest is the kernel, and four copies at user level: into and out of OpenSSL's record buffer at each end.
  Only a record layer of our own would avoid them all.
- The first comparison ran each variant for 1 GiB in turn, and other work on the machine drowned every difference. Short
  turns made them visible.
