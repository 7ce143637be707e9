# Fuzzing the core, modelling the handover, and a review of TLS

**Problem.** The core moved VMs before it had a single test. It has to withstand a hostile peer or VMM, and its handover
must never run a VM twice.

**Method.** Fuzzers for the core, a model of the handover for the checker spin, and an independent reading of the TLS
code.

**Result.** The fuzzers showed four bugs. The model and the reading found none.

## What the fuzzers found
Each was first suspected on reading, and then shown by a fuzzer before it was fixed.

| bug | fix |
| --- | --- |
| A VMM that marked a page as complete in its [ledger](ledger.md), and faulted while its memory was being prepared, crashed the destination's agent, which indexed an empty table | no page is mapped before memory is ready |
| A forged ledger with a time near 2^63 overflowed the source's deadlines after a restart | times from ledgers get the same limit as those from peers |
| A connection (*lane*) that had asked for a turn on the link and never took it, as when its peer no longer reads, kept that time reserved for good | no time is reserved for a lane that is 10 ms late |
| A peer that reported frames as late lowered the link's assumed rate for the migrations that came after it | the pacer starts afresh when no migration is left |

The last two were measured with a throw-away program on `LinkScheduler` alone: what an honest migration got of 25 Gbit,
over 10 s of virtual time.

| the other peer | before | after |
| --- | --- | --- |
| has lanes that never take their turn | 8.26 Gbit | 24.93 |
| reports everything 190 ms late, at the same time | 24.64 | 24.64 |
| did so alone for 10 s, and left before ours began | 0.01 | 24.95 |
| did so alone for 10 s, and left just after ours began | 0.01 | **0.01** |

The last row was left open. The pacer's rate rose by 0.3% for each frame, and at 10 Mbit a chunk takes 0.2 s. Resetting
for each newcomer would flood a link that really is slow, so the rise had to be quicker.
[A later change](../replaced/pacing-in-noise.md#when-a-slow-link-recovers) lets the rate jump.

## What made the fuzzers work
- Every hostile frame goes through the real codec, so the core sees just what the decoder lets by.
- Overwriting random bytes of the ledger seldom hits a field that matters, so the fuzzer also forges whole records. Even
  so, the overflow took 44,000 runs on top of a warm corpus. The 10 seconds in CI only show that the fuzzers still run.
- Of six bugs planted in the core by hand, the unit tests caught four, and got two more tests. The fuzzers caught all
  five that they were tried on: four from their corpus, one within 10,000 runs.

## The model
Each side of the handover goes through *stages*, which only rise, and keeps repeating its stage to the other. So the
model's connections are sets of all that was ever said, and not queues: a set covers loss, repeats and reordering
exactly. The first model passed 11 million states without an end in sight. Three changes left 4.8 million: merging
"cancelled" with "failed", announcing a stage in the step that reaches it, and ending the faults only in states where
the VM can still live. With its nine planted bugs it takes 12 s.

Sets make recovery look too easy. So when the faults end they are emptied, and each side has to say its stage again. The
model found no mistake in the protocol.

## The review of TLS
`fast_gcm.cc`, `tls_context.cc`, `tls_transport.cc` and `certs.cc` were read by someone who had not written them, for
reused nonces, skipped or short tags, unverified plaintext, keys that are used for too long, downgrades, resumption and
name checks. Nothing needed fixing. One test was added: the tag of an earlier message authenticates no later message.

## Trust that remained
All three have been closed since: see [who-may-send](who-may-send.md) and [fault-tests](fault-tests.md#what-they-found).
- Any certificate of the CA may begin a migration, and none can be revoked.
- The ledger is not authenticated. A hostile VMM can attach with a source's ledger of its own making, and the agent will
  then move it to whichever host of the CA it names. A MAC needs a secret that outlives a lost disk and a renewed
  certificate.
- A peer that has begun a migration can make each of its 16 lanes allocate 64 MiB for the VM's state.
