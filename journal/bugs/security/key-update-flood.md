# A flood of key updates held the thread that accepts lanes

**Fixed.** Cost: a peer may change its key only once in 1,024 records. Ours do so once in 65,536.

Found by the audit. Any host of the CA could send TLS key updates in place of a hello, and so freeze another source's guest.

**Cause and fix** are those of [the empty records](empty-tls-records.md). Data earns further key updates, but none can be saved up: with the audit's trial patch, a terabyte would have bought millions in a row.

**Test.** `test_a_peer_that_floods_key_updates_stops_no_other_migration` in [test_hostile_strangers.py](../../../tests/security/test_hostile_strangers.py).
