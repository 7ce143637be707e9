# An agent with cores of its own spun for ever when its lanes connected again

**Fixed.** Cost: a thread that finds one of OpenSSL's locks taken for over some microseconds sleeps for 50 µs or more, where it was woken at once.

Found by the audit's recorded histories. After 20 to 140 cuts an agent with `threads.cpus` used all its cores and answered nothing, and every VM in postcopy froze.

**Cause.** OpenSSL takes the C library's read-write locks, whose waiters *spin* while another thread is halfway into or out of one. An urgent lane took the core
of a bulk lane at just that point, and then wanted the same lock. It is a third livelock of the kind in [priorities](../../decisions/priorities.md).

**Fix.** The agent [defines the two blocking calls](../../../src/agent/sleeping_rwlock.cc) itself. They try for the lock, and sleep in between.

**Not taken.** Making handshakes at ordinary priority also cures the case. But then a lane cannot connect while vCPUs keep its core busy, and OpenSSL takes the same locks for
each new key, and when a thread begins or ends.

**Test.** [test_realtime_handshakes.py](../../../tests/transfer/test_realtime_handshakes.py), 300 cuts on one core and on two. Without the fix the agent hung by cut 40 and by cut 80.
