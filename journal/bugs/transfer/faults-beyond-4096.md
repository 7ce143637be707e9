# Faults beyond 4,096 were forgotten

**Fixed.** Cost: after such a flood every waiting thread faults once more. The source has room for twice as many requests.

Found by the audit. 4,400 threads faulted while the source was stopped. Afterwards 4,096 were served, and the rest waited for bulk to bring their pages.

**Cause.** A fault that found no room was dropped, and the kernel reports each only once. The lists of those who wait for a loan or for its budget did the same, and so did the source.

**Fix.** Once a list that has overflowed is half empty, all waiting threads are woken, as by a restarted agent. At the source, a loan that finds no room is queued like a page.
The source still drops a request beyond 8,192. That takes a destination that floods it, or over 4,096 pages that have arrived and are not yet acknowledged.
Hanging up on such a lane, so that it asks again, was tried and undone: it failed `test_a_destination_that_floods_requests_and_never_reads_stops_no_other`.

**Tests.** `test_every_fault_of_an_outage_is_served_after_it`, with and without lending, and `PendingFaults.ThoseThatFoundNoRoomAreWokenOnceThereIsSome`.
