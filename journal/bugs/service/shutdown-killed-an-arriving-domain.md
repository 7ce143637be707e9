# An orderly shutdown killed a domain in postcopy

**Fixed.** Cost: none.

Found by an independent tester of the packages.

**How it showed.** On a host whose `libvirt-guests.service` was disabled, `systemctl poweroff` ended an arriving domain's QEMU at once, and the domain was lost.

**Cause.** A domain's scope is stopped after `virt-guest-shutdown.target`, and our unit before it. But only `libvirt-guests` started that target, and one that is not active orders nothing.

**Fix.** `pageferry-shutdown.service` wants the target. The package for libvirt starts it too, since our unit may have started before libvirt was installed. The unit is also ordered after polkit, without which libvirtd turns the agent away.

**Tests.** `test_a_shutdown_waits_before_domains_or_polkit_are_stopped_also_without_libvirt_guests` in [test_packaging.py](../../../tests/service/test_packaging.py) has systemd work out the order. `./dev package --try` turns a real host off in postcopy.
