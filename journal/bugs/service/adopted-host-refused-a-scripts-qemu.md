# An adopted host refused a QEMU that libvirt had not started

**Fixed.** It costs nothing. A script that also passes its monitor as a descriptor is still taken for libvirt.

Found by an independent tester. A script's QEMU had `-uuid` and `-chardev socket,id=charmonitor,path=...`, as copied from a domain's command line. It exited with "the domain was not started".

**Cause.** `is_for_libvirt` took any word with `charmonitor` for libvirt's, and the emulator refuses a domain whose monitor it cannot stand in.

**Fix.** libvirt passes the monitor as a descriptor, so one that QEMU is to open itself is not libvirt's. A command line that has libvirt's names in a form that we do not know is still refused.

**Test.** `test_a_script_may_name_its_monitor_as_libvirt_does`. An older test had a monitor on a pty stand for an unknown libvirt. It now has three forms that a libvirt could write.
