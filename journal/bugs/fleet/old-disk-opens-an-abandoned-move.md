# An old disk opens an abandoned move again, which blocks a drain and a reboot

**Fixed.** Cost: none.

Found by an independent tester. A destination waits for the last word of a source that is gone, so the operator says `abandon`. A backup of `state_dir` from that wait is put back, without a reboot. The move waits again, the drain of the empty host never ends, and `pre-reboot` is refused, until another `abandon`.

**Cause.** `ShownFigures::note` notes no `abandon` at a destination, since that ends only an attempt. The old record then shows a phase, and `Uplink::end_orphans` closes only those that have none.

**Fix.** Every record that is shown as ended [is noted whole](../reporting/start-without-a-record-forgets-an-ending.md), and takes the place of an open one.

**Test.** `test_an_abandoned_move_stays_closed_on_an_old_disk`. It shows the open move, and needs no fleet.
