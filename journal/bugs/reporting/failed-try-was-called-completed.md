# A failed try was rewritten as completed, "with TLS"

**Fixed.** Cost: a watch that begins by the domain's name during the first try ends with that try.

Found by an independent tester.

**How it showed.** An operator's command tried again with `--parallel`. The source listed two completed moves, one of them pageferry's failed one.

**Cause.** The order's outcome went to the agent's own migration, even if QEMU had made a later try.

**Fix.** It goes to the last try, whoever carried it. `pageferry migrate` follows the order, and not its first try.

**Tests.** `test_a_try_that_has_failed_stays_so_though_its_command_then_moves_the_domain` in [test_domain_fates.py](../../../tests/libvirt/test_domain_fates.py).
