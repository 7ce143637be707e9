# `adopt`, and removing the package, destroyed a site's own wrapper for QEMU

**Fixed.** Such a host cannot be adopted until QEMU is back at its path.

Found by an independent tester. A site had diverted QEMU to `.distrib`, which is dpkg-divert's default, and had a script at its path. `adopt` replaced the script and kept no copy.
Removing `pageferry-libvirt` overwrote it too, also on a host that was never adopted. Both exited with 0.

**Cause.** Any diversion to that name, and any file of that name, was taken for ours. So where QEMU had been moved there without dpkg, both commands destroyed QEMU itself.

**Fix.** `has_sites_wrapper` asks whether our own steps could have left what is there. If not, `adopt` refuses, and `--undo` leaves the path and the diversion alone.
A lone `.distrib` cannot simply count as the site's: an interrupted `adopt` and an upgrade of QEMU leave one too. `dpkg --verify` tells the two apart.

**Test.** `test_a_sites_own_wrapper_is_left_alone`.
