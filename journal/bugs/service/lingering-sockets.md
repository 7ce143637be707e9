# A VMM could make the agent wait in `close`

**Fixed.** Cost: a timer is made and deleted for each message from a VMM, and the agent takes SIGURG.

Found by the audit. A VMM queued a TCP socket with unsent bytes and `SO_LINGER` on its connection. The agent's close was then the last, and waited under a lock that the API needs. 600 such connections took all places for VMMs.

**Cause.** Closing was taken to be quick.

**Fix.** While the agent reads from a VMM or closes its connection, a timer keeps signalling that thread, which ends a linger. A message that carries a socket is refused there and then.
Closing outside the lock would have left the places taken, and clearing `SO_LINGER` first is a race that the VMM can win.

**Test.** The two tests with lingering sockets in [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py).
