# A safe domain "may have been lost" when libvirtd is not heard

**Open.** It came with [the one rule for a domain's fate](../../decisions/domain-fate.md), whose tester found it. The old rule hid real losses, which is worse.

**How it shows.** A drain exits with 13, or a rollout pauses, in two cases. An order cannot reach the source's stopped libvirtd. Or QEMU's own migration succeeds while the agent is down, or has no read-only socket.

**Cause,** by reading. Only libvirtd's live event confirms a move by QEMU, and an order whose libvirtd cannot be asked is `unknown`, even if QEMU tells of no move.

It has no test.
