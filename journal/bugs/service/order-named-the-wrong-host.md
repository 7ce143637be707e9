# `pageferry migrate` named a host to which the domain had not gone

**Fixed.** Cost: the command also exits with 15 if the domain did arrive under another name of the host that was ordered, after `libvirt.migrate_command` had failed or the agent had restarted.

Found by an independent tester.

**How it showed.** While `libvirt.migrate_command` was starting, somebody's `virsh migrate` took the domain to gamma. `pageferry migrate --to beta` said "Moved db1 to beta", and so did `list`.

**Cause.** An order takes any migration that begins while its command runs for its own, and gave it the name of the host that was ordered, since one host can have several.

**Fix.** A migration that has completed though the command has failed keeps the name of its own destination. Until that command has exited, the move is still shown under the name that was ordered, with no outcome.
`pageferry migrate` then exits with 15, and says where the domain has gone.

**The first fix was short.** The command still exited with 0, and an agent that had restarted during the order still named the wrong host. We found the second by reading.
A tester then showed it for a paused domain whose `virsh` had succeeded, and which a `retry --to` took elsewhere. After such a retry an order now shows the migration's own destination.

**Tests.** `test_an_order_that_another_move_has_overtaken_names_the_host_that_has_the_domain`, `test_an_order_that_is_retried_elsewhere_names_the_host_that_has_the_domain` and `test_nor_does_such_an_order_succeed`.
