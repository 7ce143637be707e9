# A domain with a plugged virtio-mem could neither move nor be restored

**Fixed.**

Found by two independent tests. `virsh save` succeeded, and the restore and every move failed with "Features 0x10130000003 unsupported".

**Cause.** The proxy shared the plugged backend. On machine types 7.0 to 8.0, QEMU then offers `VIRTIO_MEM_F_UNPLUGGED_INACCESSIBLE`. The next QEMU had the device on its command line, kept all memory private, and lacked the feature.

**Fix.** A start and a plug both go through `share_backend()`, which leaves a backend private if libvirt has given it `reserve: false`. libvirt does that for virtio-mem alone, and the device itself comes too late to tell by.

Domains that fa98b1fa has treated so have the feature in their state, and nothing in their XML says so. An arriving virtio-mem therefore offers the feature during the load, and withdraws it unless the guest has it.
To offer it for good would have been one option on the command line. But a guest older than Linux 5.16 would then lose the device at its next reboot.

**Cost.** The offer changes a word in QEMU's device, which it finds through QEMU's own table of properties. It does so only on machine types that do not offer the feature anyway. Such a domain cannot go to a host without this release until it has been shut down.

**Tests.** `test_a_domain_lives_the_same_life_with_and_without_pageferry` and `test_a_guest_whose_virtio_mem_was_on_shared_memory_is_restored_and_moves` in `tests/libvirt/test_libvirt_private_memory.py`. A Linux guest was also moved from fa98b1fa's own programs, and then saved and restored, on libvirt 9.0 and 11.3.
