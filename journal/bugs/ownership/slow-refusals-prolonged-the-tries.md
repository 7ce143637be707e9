# A source tried a stale copy for 80 s, and not for 30

**Fixed.** Cost: a resume that is slow to fail gets as few as 30 tries, where it got 120.

Found by an independent tester, 3 times of 3. The VM had been booted on a third host in the pause. The source showed `handover` for 79 s, and refused `abandon` meanwhile.

**Cause.** `SourceHandover::handle_resumed` counted tries, and each also waited 400 ms for the fence's lock. Only under a manager did a slow try count for its length.

**Fix.** Once the destination has promised to leave the VM alone, a try counts for up to a second. It counts for no more, so that an agent that was stalled does not give up at once.

**Test.** `Stages.AResumeThatIsSlowToFailIsTriedFor30Seconds`.
