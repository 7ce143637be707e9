# A write that tracking missed was silent

**Fixed.** The move says `STALE MEMORY` and exits with 18. Where QEMU can see the writer, the write is sent. Otherwise the bytes still arrive stale, which only `--verify` prevents.

**How it showed.** A test stored 18 bytes through a second mapping of a QEMU's memory in precopy. Both hosts said `completed`, and the destination had the old bytes.

**Cause.** Blocks that the log calls clean are settled unread, and nothing looked at them again.

**Fix.** [An audit, and a search for other writers](../../decisions/audit.md).

**Tests.** `tests/transfer/test_missed_writes.py`, `src/agent/migration/audit_test.cc`, and two tests of stale memory in `src/fleet/rollout_test.cc`.

**Not tried.** A second audit, in precopy, could find a steady kind of miss in time, and have the move verify. Every move would read all its memory once more, and a single late miss would stay. `test_a_write_that_the_log_misses_early_in_precopy_arrives` in [test_dirty_log.py](../../../tests/transfer/test_dirty_log.py) is expected to fail.
