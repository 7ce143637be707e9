# A second order said that a domain runs on at the source, while it ran elsewhere

**Fixed.** Cost: after an `unknown`, and a restart of libvirtd since that move began, a domain can be ordered to move only while it runs. Such an order leaves two small files beside the sockets until the host reboots, which an older agent ignores.

Found by an independent tester, who tried to break [an earlier fix](../libvirt/failed-order-moved-the-domain.md).

**How it showed.** A domain that its user had paused went by QEMU's own migration, and the source's libvirtd died at the end. The order ended as `unknown`, with a copy on each host. A second `pageferry migrate` was not refused. It failed, and said that the domain runs on at the source.

**Cause.** The order counted any paused domain as in doubt after a restart of libvirtd. The refusal counted only one that libvirt calls paused for a migration.

**Fix.** The refusal asks the same question as the order.

**What the first fix left.** A restarted agent had forgotten an order that ended as `unknown`, and so refused nothing. Keeping the order's file as it was would not do: the next agent judges that afresh, and might change its ending. So the file is renamed before the ending is shown, with the reason beside it, and the next agent takes the ending from there.

**Tests.** `test_an_order_of_a_paused_domain_does_not_fail_while_a_copy_is_elsewhere`, `test_a_domain_that_may_be_elsewhere_is_refused_by_the_next_agent_too` and `OrderedMoves.ThatEndedAsUnknownStaySoThoughTheDomainIsBack`.

**What keeping the order brought.** Another tester found that after `retry --to` and a restart, `status` named the order's first destination. A file now notes that. A first cure, for orders that had ended as `unknown` alone, failed the test once in two runs, probably because the order had not ended when the agent was killed. The test is `test_an_order_that_is_retried_elsewhere_names_that_host_after_a_restart_too`.
