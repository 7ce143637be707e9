# A first attempt that returns after a failed retry shows an earlier phase

**Fixed.** Cost: none.

Found by an independent tester. The first VMM at the destination was stalled through its agent's restart, the source's VMM died, and a `retry` failed. When that VMM came back, the destination fell from `handover` to `precopy`. If it then died, the destination said `failed`, and later `completed`. The VM arrived whole each time.

**Cause.** Only a new attempt inherited the note that the source keeps the VM. The ledger that came back lacked it.

**Fix.** A ledger that comes back inherits the phase, the progress and that note too.

**Tests.** [test_late_attempts.py](../../../tests/handover/test_late_attempts.py).
