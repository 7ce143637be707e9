# One stranger held the thread that accepts lanes

**Fixed.** Cost: a callback for each TLS record. A peer that splits its handshake into over 64 records is refused.

Found by the audit. A ClientHello that announced early data, and then empty records without end, kept all new lanes out and starved the watchdog.

**Cause.** OpenSSL skips such records without returning, and the handshake's 5 s were looked at only after it had.

**Fix.** Records are counted, and a connection ends after 64 that bring no data.

**Test.** `test_a_stranger_that_sends_empty_records_stops_no_migration` in [test_hostile_strangers.py](../../../tests/security/test_hostile_strangers.py).
