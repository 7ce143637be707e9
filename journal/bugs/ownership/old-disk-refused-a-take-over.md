# An old disk kept a second attempt from being taken over

**Fixed.** Cost: a link in `vmm.sock.attempts` for each migration that has had a second attempt. It is never removed.

Suspected by an independent tester, by reading [the cure for a late attempt](late-attempt-undid-an-arrival.md).

**How it showed.** After a `retry` all of the VM was loaded at the destination, and the source was lost. The destination's agent restarted on a disk from the time of the first attempt. `take-over` said for ever that the only copy "may be stale".

**Cause.** The disk had another attempt's open record, and nothing told an earlier attempt from a later one that may have run.

**Fix.** An attempt notes in its ledger which one the source had left for it. That one's open record is no obstacle.

**Test.** `test_a_later_attempt_can_be_taken_over_though_the_disk_tells_of_the_first`.

**Failed attempt.** That alone let a stale copy run, as a tester of this fix showed: a third attempt had run the VM, and the old disk lacked that too. An empty disk had always let it run.
Now the latest attempt is noted beside the agent's sockets, and `take-over` is refused if that is another, of which the disk does not tell. Test: `test_no_attempt_is_taken_over_after_a_later_one_that_the_disk_lacks`.

**Not chosen.** To order attempts by their times or numbers. A clock can be set back, and an empty disk begins the numbers anew, so a stale copy could run.

**What that left.** With the open record of an attempt before the last but one, it still refused, as the first test's case of two failures showed. Now any open record is no obstacle to the attempt that the note calls the latest. A note that cannot be renewed is removed.
