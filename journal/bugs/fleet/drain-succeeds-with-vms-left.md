# `drain` exited with 0, and the VMs were still there

**Fixed.** Cost: a drain of a host that is rebooting waits until it is back.

Found by the audit.

**How it showed.** A host was back from its reboot with VMs, and had not given the lock back. `drain` said `rebooting`,
listed the VM, and exited with 0.

**Cause.** "Rebooting" hid "draining", and the command took it for empty.

**Fix.** A drained host that reports VMs is `draining`. The command takes a rebooting host for empty only if it reports so.

**A wrong step.** At first any move towards the host made it `draining` too. The audit's recorded history then found hosts
with grants that were not listed so, because of moves by hand that their doors were about to refuse
(`Drain.AMoveThatItsDoorWillStopHidesNoGrant`).

**Tests.** `test_a_drain_succeeds_only_on_a_host_that_is_known_to_be_empty`, `Drain.IsNotHiddenByARebootThatIsOver`.
