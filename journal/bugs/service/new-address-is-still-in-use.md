# A restart with a new `link.listen` can find its port still in use

**Fixed.** No cost. Nothing was lost, and systemd tried the agent again.

`./dev package --try` on 235a3d5d failed on Debian 13, with a load average of about 200 on 32 cores. `link.listen` had been changed from `0.0.0.0` to the host's name, and `systemctl restart pageferry-agent` failed with `listening on 192.0.2.2:7420: Address already in use`. The same step had passed on fa98b1fa on both releases, and passed on 235a3d5d on Debian 12.

**Likely cause.** systemd holds the listening sockets across a restart. The new agent tells it to drop those for the old address, and waits at a barrier. But the barrier says only that systemd has read the message, and systemd appears to close its copy in the background. That was inferred from the symptom, and not traced.

**The fix** calls `shutdown()` on each outdated socket, which stops it listening whoever holds a copy. Its unit test keeps a copy open as systemd would. The test fails without the fix, and passed 50 times with it.
With that call added to 235a3d5d, `./dev package --try --only trixie` passed. One pass of a rare race proves little, so the evidence is the unit test.

**Test.** [descriptor_store_test.cc](../../../src/agent/descriptor_store_test.cc).
