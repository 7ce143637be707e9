# A drain succeeded, and a VM then landed on that host

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The host had rebooted, and had yet to send `steady-state`. A move by hand was on its way there over a link that was down. `drain` exited with 0, and the VM arrived.

**Cause.** A host with a grant was listed as rebooting unless it had VMs, since its door stops any move. After the reboot that door is open.

**Fix.** Once it has rebooted, it is draining until it is closed and empty, like any other.

**Tests.** `Drain.OfAHostThatHasRebootedWaitsForWhatIsOnItsWay`.
