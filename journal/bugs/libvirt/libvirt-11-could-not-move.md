# On libvirt 11.3, no move ran on pageferry, and each with --postcopy failed

**Fixed.** Cost: QEMU's own migration, as a fallback, goes without `postcopy-preempt` and `switchover-ack`. The proxy may wait for the resolver as a move begins.

Found by an earlier trial, and reproduced by the audit.

**How it showed.** "Postcopy preempt requires postcopy-ram", before the source was touched.

**Cause.** That libvirt turns two more capabilities on wherever QEMU has them, and with `--postcopy` has QEMU connect by itself, to a `tcp:` URI.

**Fix.** The proxy leaves the two out of QEMU's list, and takes the destination from such a URI. The lab can lay that libvirt and QEMU 10 over its hosts.

**Test.** `test_libvirt_11_moves_a_domain_on_pageferry_and_never_in_the_clear`.

**Failed attempt.** Having the agent resolve the name would spare the proxy that wait. But the agent takes only addresses from a VMM, on purpose.
