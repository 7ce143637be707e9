# A domain that pageferry does not support moved in the clear unasked

**Fixed.** Cost: such a move now needs `--tls`, or `/etc/pageferry/allow-cleartext-unsupported` on the source.

Found by a review of the defaults. On an adopted host, a domain with private memory, or one that was moved with `--parallel`, went by QEMU's own migration with no encryption, and virsh said nothing of it.

**Cause.** `Departure::begin` took the definition and the flags for the operator's permission.

**Fix.** They are obstacles like any other, with [a permission of their own](../../decisions/safe-defaults.md). A domain that still runs the last release's adapter moves as before.

**Test.** `test_an_unsupported_move_needs_tls_or_permission`.
