# A domain of an odd size lost its transparent huge pages

**Fixed.**

Found by two independent tests. A domain of 3,815 MiB had no memory mapped huge. A DIMM of 9 MiB was accepted, and no host with private memory could then start the domain.

**Cause.** The emulator aligned a backend only if its size was a multiple of 2 MiB. QEMU aligns all private memory so, and refuses a DIMM that does not fit that.

**Fix.** Every backend on the tmpfs is aligned. A domain that has such a DIMM already gets a memfd for it whenever its QEMU starts, which QEMU accepts. At first only a QEMU with `-incoming` got that, and in an independent test a revert to a snapshot failed with "backend memory size must be multiple of 0x200000". Adding `-loadvm` cured libvirt 9 alone: libvirt 11 does not use that option.

**Cost.** That DIMM is shared memory, also on a host that shares no small pages.

**Tests.** `test_a_domain_lives_the_same_life_with_and_without_pageferry` and `test_a_snapshot_with_an_odd_dimm_is_loaded` in `tests/libvirt/test_libvirt_private_memory.py`, and `Sharing.OnlyADimmOfAnOddSizeGetsAMemfdToArriveOn`.
