# A thin domain swelled whenever QEMU read it

**Partly fixed.** By default it no longer does. On a host that shares small pages it swells for a moment, and to its full size while it arrives by QEMU's own migration with postcopy permitted.

Found by a review, and by an independent test in which one `virsh domdirtyrate-calc` took a domain from 27 MiB to 1,300. A save, a dump, a snapshot and QEMU's own migration filled it.

**Cause.** Shared memory has no zero page, so each read of a hole allocated 2 MiB.

**Fix.** The package no longer enables the tmpfs, so small pages stay private. Where the operator enables it, the proxy notes the holes before a command that reads memory, and has the kernel reclaim those that were only read.
Memory also stays private under `vm.overcommit_memory = 2`, where a touch could fail, and if QEMU starts from a snapshot. [The decision](../../decisions/sharing-private-memory.md) has the figures, and the cures that failed.

**Cost.** Ordinary flavours move by QEMU's own migration until the operator chooses otherwise. With the tmpfs, the proxy wakes every 5 ms until 70 s after QEMU has last read. Reads ordered through a monitor other than libvirt's are not noticed.

**Tests.** `test_a_domain_lives_the_same_life_with_and_without_pageferry` in `tests/libvirt/test_libvirt_private_memory.py`. `test_a_domain_stays_thin_while_it_arrives_with_postcopy_permitted` is expected to fail.
