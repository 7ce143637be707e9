# One rule says what has become of a domain

**The problem.** A domain's move has up to three records: the agent's own migration, QEMU's account of its own, and the run of `libvirt.migrate_command`.
`status`, the lists, the guard of `migrate` and the report to the planner each joined them in a way of their own, and a libvirtd that did not answer counted as "no". Independent testers showed a dozen wrong answers from that.

**The choice.** [domain_fate.h](../../src/core/ownership/domain_fate.h) has the rules, with inputs that can be unknown, and its test goes through all of them. `LibvirtControl::gather` reads the records for every reader.
`fate_of` joins them. `judge_order` is apart from it, since an order's verdict rests on how the domain was when the command ended, and must not change afterwards.

For QEMU's own precopy, the destination's word could have come in three ways.

| option | result |
| --- | --- |
| Ask the destination's agent | Not built. QEMU knows only an address, that host may have no agent, and one of 17adea34 knows nothing of a domain that is not attached |
| Have QEMU look at how libvirt ends it | Built. It works on libvirt 9.0, and [not on 11.3](../bugs/reporting/destroyed-domain-was-called-moved.md) |
| Listen to libvirtd's event "stopped, migrated" | Chosen. It works on both, and for QEMUs that are running already |

The agent listens only while such a move is open, since a call starts a libvirtd that an operator has stopped.

A libvirtd that is away keeps an order open. One that refuses may do so for good, and an open order would hold up shutdowns. So that order is open only while QEMU tells of a move, and is otherwise `unknown`.

A QEMU is taken for the one of a move if its pid file is older than the move. A clock that is set back by more than the domain's age defeats that.
