# Moves of domains that pageferry did not carry left no record

**Fixed.** Cost: one file in `state_dir`, with up to 1,000 records, and 32 of one domain.

Found in an operator's trial, as two wrong answers.
1. `pageferry migrate` failed, since the other agent was down. `virsh migrate --parallel` then moved the domain. `status` still said that it "runs on at the source", without `EARLIER`, and a watch exited with 10.
2. Three failed orders showed in `list`, but `pageferry_migrations_total{result="failed"}` stayed 0, so the alert was silent. The same failures under `virsh` showed nowhere.

**Cause.** An agent recorded only migrations that it had begun. A move that is refused before the agents agree, or that QEMU's own migration takes, was one line in the domain's log. And the record of an order was not marked as a domain's, so it missed the check behind `EARLIER`.

**Fix.** The proxy in QEMU keeps a `Logbook` of such moves, and [tells the agent](../../decisions/facts-from-qemu.md). They are in `list` with their mover, in `status` with the reason, and in the counter. An order and the attempt that it led to are one record, with QEMU's reason in place of the command's.

QEMU's "completed" proves little, since libvirt may still run the domain at the source. So such a move is `completed` only once libvirt has ended that QEMU in order, `failed` if it runs it again, and `unknown` if it leaves it paused or the QEMU is killed.

**Not chosen.** To report these moves to the planner, which would have to judge records that name their peer by address and have no other half. To put them in every answer of `ListMigrations`: clients of the last release take each record for one that pageferry carried, so they are sent only when asked for.

**What stays.** No QEMU hears of a `virsh migrate` that libvirt itself refuses, as for a destination out of reach. One with another emulator tells nothing. And if QEMU's own migration succeeds while the source's agent is down, the record ends with that QEMU. `EARLIER` covers the last two.

**Tests.** [test_libvirt_attempts.py](../../../tests/libvirt/test_libvirt_attempts.py), and `Logging` in [logbook_test.cc](../../../src/vmm/libvirt/logbook_test.cc).
