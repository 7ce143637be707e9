# The audit vouched for what it had not read

**Fixed.** Cost: 8 bytes for each chunk in the source's ledger file, 25 MB at 768 GiB, and as much again after a restart. The first copy is made off the blackout's path. The second delays a restarted agent by one such copy.

Found by an independent test, in three forms. In each, the dirty log had missed a write.
1. The source's agent restarted after the pause. The audit said `unknown`, and a drain went on without a word.
2. The same move's status said `tracking none, so all memory is compared`, though the log had been trusted.
3. The source had left an attempt, which an operator then took over. A `retry` found the VM there, and the source said `audit clean`.

**Cause.** What tracking had vouched for lived only in the driver that paused the VM. A later driver, of a new agent or of another attempt, began with no clean blocks and with the tracking `kComparing`, and took both for facts about the whole move.

**Fix.** After the last scan, the clean blocks are copied behind the ledger, with the attempt and the epoch. The first successor adds which blocks were settled by then, and audits by both: see [the decision](../../decisions/audit.md#after-a-restart).
A driver that began after the pause shows no `tracking` and no count of `--verify`. An audit that a stop of the agent cuts short is made again by the next agent. A drain names each VM whose audit is `unknown`.

**Wrong guess.** The first cure took every attempt whose id differed from the kept one for a fresh attempt, which has nothing to audit. But an attempt that is found completed after it was left is never given an id in the record, so the third form still said `clean`. The new test caught that.

**Test.** [test_missed_writes.py](../../../tests/transfer/test_missed_writes.py), and `ADrainNamesAVmWhoseAuditIsUnknownAndGoesOn` in [rollout_test.cc](../../../src/fleet/rollout_test.cc).
