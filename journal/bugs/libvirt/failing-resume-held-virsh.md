# A domain that would not resume held `virsh migrate` for ten minutes

**Fixed.** Cost: a domain whose disks stay out of reach is left paused after about 35 s, or 10 s if the destination has not confirmed the ending, and then needs a `cancel`.

Found by an independent tester. The destination's QEMU died at the offer, and the source could not open its disk again. `virsh migrate` had not returned after 120 s, where the documents say that the tries last 30 s.

**Cause.** The agent counted tries of a quarter of a second. Under a manager each waits 5 s for the disks.

**Fix.** Such a try counts for as long as it has lasted.

**Test.** `GivenBack.AResumeThatIsSlowToFailIsTriedForHalfAMinute` in [manager_test.cc](../../../src/core/migration/manager_test.cc).
