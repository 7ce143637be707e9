# A downtime that QEMU had refused counted for pageferry

**Fixed.** Cost: none.

Found by an independent tester of the connectors. `virsh migrate-setmaxdowntime` failed for a value that was too large, and libvirt still told of 10 ms. The guest then stood still for 3.8 s.

**Cause.** The proxy took note of a setting as it passed it on.

**Fix.** Parameters count once QEMU has taken them, and capabilities that it refuses are put back.

**Test.** `Leaving.ASettingThatQemuRefusesDoesNotCount`.
