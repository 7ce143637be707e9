# A test waited for an unread request that could not come

**Fixed.**

Found by CI. `test_qemus_own_migration_is_cancelled_if_the_disk_completes_no_request` waited 120 s for "a request to the stopped server", before any move had begun.

**Cause.** The test stops an NBD server, and waits until a request lies unread in its socket. The guest has four readers. If the server has read all four requests when it is stopped, no other comes. In a trial that happened in 3 of 957 stops, and the guest read on each time that the server was continued.

**Fix.** `Stallable.stall` then lets the server go on, and stops it again. It still returns only with the server stopped and a request unread, and the three tests that use it assert what they did.
