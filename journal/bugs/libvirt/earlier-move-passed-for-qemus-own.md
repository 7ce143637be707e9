# `status` showed an earlier move as the one that QEMU had just made

**Fixed.** Cost: a field in the API.

Found by a trial under OpenStack, and listed by the audit.

**How it showed.** After `virsh migrate` had fallen back on QEMU's own migration, `pageferry status DOMAIN` said of a cancelled move that the domain "runs on at the source".

**Cause.** The agent hears nothing of such a move, and answers with the latest that it knows.

**Fix.** Asked by a domain's name, it looks whether the domain is still where that move left it. If not, the answer begins by saying that it is of an earlier move, and has `since` in its JSON.
To record the fallback in the history was weighed and not built: most fallbacks happen because an agent is away.

**Test.** `test_an_earlier_move_does_not_pass_for_one_that_qemu_has_made`.
