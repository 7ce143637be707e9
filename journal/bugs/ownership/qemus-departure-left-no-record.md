# A departure by QEMU's own migration left no record

**Partly fixed.** Cost: the first start on a host that the domain has left waits up to 3 s if the destination's agent is silent or there is none. An unfenced domain then needs an operator's word, as after a move by pageferry, unless no agent answered as it left.

Known from a review, and listed as a limit of the design, which it is not. A domain with private memory, or one that was moved with `--compressed`, started on its former host while it ran on the next, with all agents up.

**Cause.** Only pageferry's own moves wrote a record.

**Fix.** The agent hears of each such move in its QEMU's facts, [finds the destination's agent](../../../src/agent/boot_guard/qemu_departures.cc), and writes the record. It removes it if the move fails, and turns it into a lead once a QEMU that has started since runs the domain here.

| choice | why |
| --- | --- |
| By the facts, and not as the key is given | `--tls` and permitted clear text ask for no key |
| The record always says "fenced", and [the boot looks](unshared-fence-passes-for-one.md) | A domain that is not attached tells its agent nothing of its fence |
| Only a lead if no agent answers | A plain host would never deny the domain, and would refuse its start here for ever |
| A return counts only for a QEMU that is younger than the record | The source's own facts say "running" all through precopy |

**What is left.** A tunnelled move names no destination, and a move while the source's agent is down from start to end is not heard. The fix's tester showed both. Not tried yet: to have the adapter leave a note for the next agent, and to read a tunnel's destination from libvirt's status file.

**Tests.** `test_a_departure_by_qemus_own_migration_counts` and the one after it in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
