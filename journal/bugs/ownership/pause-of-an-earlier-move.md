# The pause of an aborted move froze the domain in the next

**Fixed.** Cost: none.

Found by an independent tester of the connectors.

**How it showed.** A stalled agent missed an abort, and libvirt tried again. The domain then stood still for good, and its monitor was dead.

**Cause.** The permission to pause belonged to no request, so the old move's pause used the new one's. The new move was refused, and the proxy waited for that pause, which waited for libvirt.

**Fix.** A pause is allowed only once the agent has taken up the latest request, which it does only when the move before has ended.

**Test.** `test_the_pause_of_an_aborted_move_is_not_taken_for_that_of_the_next`.
