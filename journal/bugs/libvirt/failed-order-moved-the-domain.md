# `pageferry migrate` said that a domain stays, and libvirt then moved it

**Fixed.** Cost: an order whose command has failed stays open while libvirtd has any job for the domain, also an unrelated one such as a backup, or is stalled or down. A domain that libvirt leaves paused for its migration makes the order `unknown`, which pauses a rollout.

Found by an independent tester.

**How it showed.** The destination was slow to start its QEMU. The command's `virsh` was killed, or gave up on a stalled libvirtd. `pageferry migrate` said `failed`, and then the domain moved, as a second migration.
It also said `failed` if the source's libvirtd died in QEMU's own migration, when the destination ran the domain already.

**Cause.** With `--p2p` the job is libvirtd's, and outlives its `virsh`. The agent took a command that had failed, and a domain that was still listed, to mean that it stays.

**Fix.** The agent judges such an order only when libvirtd is there and has no job for the domain. It says `unknown` if the migration has left that paused. An agent that has restarted since the order does not wait, and says `unknown`.

**The first fix was short.** A libvirtd that is stopped in order removes its socket, and was taken for none at all, as a tester showed. An order now notes whether the socket was there as it began.
The tester also showed `failed` for a domain that its user had paused, with a copy on both hosts. Any paused domain now makes the order `unknown` if libvirtd has restarted during it: `test_an_order_of_a_paused_domain_does_not_fail_while_a_copy_is_elsewhere`.

**What is left,** by reading. A domain that goes by its UUID is not asked about, nor is a libvirtd whose socket is closed to the agent, or was missing as the order began. One that its user had paused passes for having stayed if libvirtd loses its connection without a restart. And a libvirtd that stalls before it has begun the job may answer the agent first.

**Tests.** `test_a_move_that_outlives_its_virsh_is_not_said_to_have_failed`, `test_an_order_does_not_fail_while_libvirtd_has_gone_with_its_sockets` and `test_nor_is_one_whose_libvirtd_dies_once_the_domain_runs_elsewhere`.
