# Replacing a planner's certificates could end its term

**Fixed.** Cost: an active planner may use its old certificate for etcd for up to 30 s after a reload.

Suspected by ourselves, after a test of a reload had got a 503 on a starved machine. Whether this was the cause of that is not known.

**How it showed.** With 5 s for each new connection to etcd, a reload put the planner out of office, though the documents say that it keeps its term.

**Cause.** It dropped its connections at once, and began again with the first member of its list. Its lease lasts 4 s.

**Fix.** It goes on with the old connections until a new one to the same member is ready.

**Test.** `test_a_planner_keeps_its_lease_through_a_reload_though_etcd_is_slow_to_connect_to`.
