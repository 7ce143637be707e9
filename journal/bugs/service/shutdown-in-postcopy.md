# An orderly shutdown did not wait for postcopy

**Fixed.** Cost: a shutdown can take up to 25 minutes longer. A postcopy that lasts beyond that is still lost, unless the timeouts are raised.

Found by the audit. `systemctl poweroff` at the source took 0.3 s, and the VM was lost.

**Cause.** The agent stops at once on SIGTERM, as an upgrade needs it to, and no unit held a shutdown up.

**Fix.** `pageferry-shutdown.service` is stopped before the VMs, libvirt, the agent and the network. If the host is going down, it cancels what can be cancelled and waits for the rest.
systemd restarts no service during a shutdown, so it runs an agent itself if there is none.

Waiting in the agent would not do: systemd would stop the VMMs and libvirt meanwhile. The audit's trial unit missed moves in the handover, and took an agent that did not answer for one without moves.

**Test.** The tests of a shutdown in [test_packaging.py](../../../tests/test_packaging.py) run the script on real agents. A claim of `./dev package --try` powers a host off under systemd.
