# A kept domain was given up for an unrelated one that had come and gone

**Fixed.** Cost: none.

Found by an independent tester, in the cure that has a source remember [a fresh boot](../ownership/stalled-agent-missed-a-fresh-boot.md).

**How it showed.** An unrelated domain of the same name ran at the source for a while. Once it had stopped, `retry` was refused as stale. And an agent that restarted during a `retry` gave the only copy up as lost.

**Cause.** The source noted any boot under that name on its disk, whatever the UUID. Only while the other domain ran could it tell that it was another.

**Fix.** A domain of another UUID is not noted there. The ledger holds that doubt, and an operator's `retry` clears it.

**What is left,** by reading: if the other domain boots while the keeper has yet to attach to a new agent, there is no UUID to compare with, and it is noted.

**Tests.** [test_libvirt_namesakes.py](../../../tests/test_libvirt_namesakes.py), which are the tester's. Their cases `has gone` failed before.
