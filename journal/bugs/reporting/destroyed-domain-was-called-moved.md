# A lost domain was recorded as moved

**Fixed.** Cost: a `virsh migrate` by QEMU's own precopy ends as `unknown` if the agent cannot listen to libvirtd at its end.

Found by an independent tester.

**How it showed.** QEMU's own migration had sent everything, and the destination's QEMU died before it ran. After `virsh destroy` at the source, `status` said "Moved" and the metric counted a completed move.

**Cause.** The source's QEMU took any orderly exit after the last byte for libvirt's sign of success.

**Fix.** While such a move is open, the agent listens to libvirtd's events. Only "stopped, migrated" completes it, which libvirtd sends once the destination has confirmed. Nothing changes in QEMU, so this also covers those that are running already.

**Failed attempt.** After a success, libvirt 9.0 removes the monitor's socket before it signals QEMU, so QEMU could have told the two exits apart. `strace` showed that 11.3 signals first, and every sound move there became `unknown`.

**Tests.** `test_qemu_has_moved_a_domain_only_if_its_destination_has_confirmed_that` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
