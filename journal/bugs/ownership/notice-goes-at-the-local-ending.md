# A move's notice goes before the other host has heard of the end

**Open.** It came with [the one guard for boots](../../decisions/one-boot-guard.md), whose tester found it.

**How it shows.** A VM without a fence has arrived, its source still shows postcopy, and the destination's agent is down. A second boot there runs beside it, as one does beside any such VM at rest.

**Cause.** `Migration::close_notice` runs at this host's ending. The notice used to stay until the lanes had closed.

**Test.** The last in [test_boot_guard.py](../../../tests/test_boot_guard.py) is expected to fail.
