# A deadline is found to be at risk too late for a busy VM

**Fixed.** Cost: a deadline of less than about twice a VM's time on the wire cuts its first pass short, even if the guest is idle.

Found by an independent tester. A VM of 8 s on the wire had a cap that it could not meet, and a deadline of 36 s. Postcopy was ordered at 33.9 s and took 6.6 s, so the drain exited with 13.

**Cause.** `Cell::time_to_empty` takes a move's `progress` for memory that need not be sent again. That is 0.70 to 0.85 after the first pass, however much is dirty.

**Fix.** In precopy the planner goes by the source's forecast of postcopy. The first pass has none, so it keeps enough time to send all memory again.

**Tests.** `test_a_busy_vm_is_switched_over_in_time_for_its_deadline`. It looks at how much time is left at the switch. That was 0.9 s in one run, for 4.2 s on the wire.
