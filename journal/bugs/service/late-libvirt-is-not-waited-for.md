# A shutdown lost an arriving domain if libvirt was installed after the agent

**Fixed.** Cost: none.

Found by an independent tester, on the real packages under systemd, with `libvirt-guests` masked and no reboot since the installation: 2 of 2 runs.

**Cause.** Domains are ordered after our unit only while `virt-guest-shutdown.target` is active. The package's script meant to start it by starting our unit again, through `deb-systemd-invoke`, which passes over a static unit and exits with 0.
Our own trial hid that, since it restarted the unit by hand.

**Fix.** The script calls `systemctl start`, if the unit is active. The trial now has the package's script do it.

**Tests.** `test_installing_libvirts_part_later_starts_the_target_of_a_shutdown`, and `./dev package --try`.
