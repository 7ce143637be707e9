# A capability that libvirt adds by itself sent memory in the clear

**Fixed.** Cost: `--copy-storage-all` of a disk with checkpoints now needs `--tls` or `allow-cleartext-fallback`.

Found by the audit.

**How it showed.** On libvirt 11.3 every plain move went by QEMU's own stream, and a wiretap read the guest's Redis. On 9.0 it took copied disks and a backup's checkpoint.

**Cause.** Any capability that we did not know counted as the user's choice, and so skipped the checks of a fallback. So did any URI but `fd:migrate`.

**Fix.** The user's choices are listed: four capabilities that only a flag turns on, a tunnel, and `unix:` or `rdma:`. All else that we cannot carry is an obstacle like an absent agent.
That includes a connection that has broken before we could ask for its address.

**Test.** `test_a_capability_that_libvirt_adds_does_not_send_memory_in_the_clear`, `test_libvirt_11_moves_a_domain_on_pageferry_and_never_in_the_clear`, and `Hindered` in `libvirt_test`.
