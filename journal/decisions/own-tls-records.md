# Sealing TLS records ourselves

**Problem.** OpenSSL copies each byte into its record buffer and out again, at both ends. In a first pass its own work took 0.18 and 0.26
cycles a byte, besides those copies ([the stages](../measurements/roofline.md)).

**Choice.** OpenSSL shakes hands, and a `RecordLayer` then seals and opens standard TLS 1.3 records with intel-ipsec-mb. Sends are larger where BBR is not used.
The layer may stay only if it saves 15% of a whole move's CPU time. [It saves 16%](../measurements/against-the-release.md#our-own-tls-records) of busy-2m's, and [16 to 18%](cycles-at-a-hundred-gbit.md#the-cipher-and-our-own-records) against OpenSSL 3.5.
[records-by-openssl.patch](records-by-openssl.patch) switches it off, and brings back [the provider](tls-streams.md) that it replaced.
Build a checkout with that patch, and run `./dev trial roofline --only first-pass --against CHECKOUT`.

## The design
- Secrets come from OpenSSL's key log. The session is then freed, so OpenSSL can never seal with a nonce that we have used.
  Our numbers go on from the records that it sealed after its Finished, which are none unless tickets are turned on.
- The prototype let OpenSSL read the first record, which may be the alert that refuses a certificate, and muted its output.
  Explaining that alert ourselves was shorter, and leaves one owner of the keys.
- A record is sealed from where its blocks lie, into the socket's buffer. It is gathered from what small writes left and the start of a large one,
  so records stay full and cost the link what the pacer expects.
- A record is opened aside, and copied only once its tag is right.
- Keys change every 65,536 records, or when the peer asks. Tickets are passed over. Every alert ends the stream, and we send none, since a failed stream is reset.
- In FIPS mode, or without AES instructions, OpenSSL keeps the records. The streams' tests run all four pairings of the two layers. They reach OpenSSL's by
  taking the key log away. FIPS mode itself was not run.

A VM of 3 GiB moved over one bulk lane to and from an agent of 7d03e6b5, which takes at least two key updates. It arrived identical, and no lane connected again.

## What each change gained
A small program ran one `Stream` over loopback, with a thread at each end, from warm memory into 512 MiB of cold huge pages. Variants took turns of 16 MiB, 61 times.
Figures are each thread's CPU time as cycles a byte at 3.2 GHz, sender/receiver: the median, and in brackets the first quartile.
The machine has VAES, but was crowded, and its host took up to half of its time. Compare rows within a table only.

| | frames of 256 KiB | frames of 1 MiB |
| --- | --- | --- |
| OpenSSL's records with the provider, BBR | 2.80/2.10 (2.57/1.94) | 3.43/2.56 (2.79/2.24) |
| **Our records, BBR** | 2.03/1.63 (1.91/1.49) | 2.14/1.91 (1.70/1.70) |
| OpenSSL's, cubic | 2.81/2.05 (2.54/1.94) | 3.42/2.26 (2.79/1.96) |
| Ours, cubic | 2.11/1.61 (1.94/1.51) | 2.26/1.71 (1.88/1.53) |

| with our records | frames of 256 KiB | frames of 1 MiB |
| --- | --- | --- |
| **BBR, sends of 52 KiB** | 2.13/1.76 (1.62/1.46) | 1.71/1.55 (1.50/1.45) |
| BBR, 128 KiB after the first send | 2.23/1.72 (1.79/1.47) | 2.01/1.63 (1.76/1.47) |
| BBR, 256 KiB after the first | 2.06/1.60 (1.74/1.47) | 2.07/1.59 (1.96/1.48) |
| BBR, 52 KiB, streaming stores | 2.25/1.70 (1.72/1.39) | 1.82/1.40 (1.33/1.28) |
| Cubic, 52 KiB | 1.93/1.67 (1.61/1.47) | 1.81/1.56 (1.45/1.43) |
| **Cubic, 128 KiB after the first** | 1.91/1.58 (1.52/1.40) | 1.51/1.48 (1.32/1.31) |
| Cubic, 256 KiB after the first | 1.76/1.51 (1.41/1.38) | 1.47/1.39 (1.35/1.31) |
| Cubic, 256 KiB from the start | 1.91/1.59 (1.50/1.41) | 1.66/1.46 (1.35/1.33) |
| Cubic, 512 KiB after the first | 1.70/1.51 (1.46/1.36) | 1.44/1.43 (1.34/1.31) |
| Cubic, 256 KiB, streaming stores | 1.85/1.39 (1.55/1.24) | 1.55/1.36 (1.32/1.22) |
| The same, with a fence for each read and not each record | 1.80/1.38 (1.55/1.23) | 1.48/1.32 (1.31/1.20) |

- **Large sends cost more with BBR**, presumably for [its timers](tcp-settings.md#cubic-or-bbr). So its sends stay as they were.
- **With cubic, 128 KiB has most of the gain** for large frames. Larger sends save a little more, but the link waits while each is sealed.
  A send never holds more than its frame, so the bound on bulk is untouched.
- **BBR stays the first choice.** We expected cubic to be far cheaper, as it is in sends of 256 KiB. With the sends that suit each, it saves about a tenth, and a lossy link makes it many times slower.
- **Streaming stores were not merged at first.** They took 2 to 10% off the receiver here, but the prototype too had seen a gain only in small programs, and none in a whole move.
  Whole moves on this machine varied twofold. To ship, they had to be kept to huge pages,
  since patches and freshly zeroed small pages are in the cache. [They were merged so later](cycles-at-a-hundred-gbit.md#small-changes).

A whole first pass of 2 GiB on that machine took 6.09/3.98 cycles a byte with our records, and 6.69/4.42 with OpenSSL's: the middle of three runs in turn, at 8.4 and 7.8 Gbit (worst 6.5 and 7.1).
**That saves only 9 and 10%.** The cycles saved are about those of the small program, but crowding made the whole cost twice what it does on a quiet machine. Two more attempts were lost to the host's stalls.

In the small program's profile, what is left outside the kernel is the cipher and the one copy at the receiver. In the kernel, zeroing pages for the socket costs more than copying into them.

## An independent review
A model that wrote none of the layer read it for the rules of RFC 8446, and attacked it. It found no way to use a nonce twice, or to have an unchecked byte delivered, and changed no code.

| question | finding | by |
| --- | --- | --- |
| Can OpenSSL seal after we take over? | No. The session is freed without a shutdown, and a handshake that fails never gets a `RecordLayer` | reading |
| Is the first nonce right? | Yes. If OpenSSL called `count_record` in the other order, we would skip a number, and the peer would refuse the record. A repeat needs a record that it does not report, and it seals none after Finished unless tickets are on. The test with tickets would notice | reading |
| Whose secret is whose? | Right: a swap could not talk to OpenSSL | a real agent |
| Partial writes, abandoned frames | A record is sealed once, and only its ciphertext is offered again. An error is final, and a new connection has new keys | reading |
| SIGBUS while sealing | The handler maps zeros and returns, so the record is finished under its one nonce | reading |
| Memory that is written while it is sealed | The tag always matched the ciphertext: 1.6 million records, over 90% of them torn, on the SSE, AVX, AVX2 and AVX-512 code of intel-ipsec-mb 1.3. Check that again for a new version | a small program with `seal`'s calls |
| Key updates | 1 and 60 in a row that ask for an answer are followed, and OpenSSL reads the reply. 200 end the connection | a real agent |
| Padding, lengths, damage | A record padded to 16 KiB is read. Lengths of 0 and 65,535, a flipped bit in header, body, type or tag, a record cut short, and an alert or ChangeCipherSpec in the clear get no answer, and the agent serves the next caller | a real agent |

**Where it departs from the standard.** None of these matters between agents.
- It sends no alert, not even `close_notify`. So a cut looks like a close, but both are errors, and frames have lengths.
- `user_canceled` ends the stream at once, and a client's `max_fragment_length` is not honoured.
- A handshake message without a body is refused only when the next byte or record comes.

**Two limits.** We wipe our copies of the secrets and the plaintext, but whether OpenSSL wipes its own was not checked. The agent cannot dump core.
And an alert in the first flight of a handshake is not authenticated, so someone on the path can pose as a refusal of our certificate. That can end only a move that is still preparing, as dropping its packets would.
