# A departure by QEMU's own migration left no record

**Fixed.** Cost: the first start on a host that the domain has left waits up to 3 s if the destination's agent is silent or there is none. An unfenced domain then needs an operator's word, as after a move by pageferry, unless no agent answered as it left.

Known from a review, and listed as a limit of the design, which it is not. A domain with private memory, or one that was moved with `--compressed`, started on its former host while it ran on the next, with all agents up.

**Cause.** Only pageferry's own moves wrote a record.

**Fix.** The agent hears of each such move in its QEMU's facts, [finds the destination's agent](../../../src/agent/boot_guard/qemu_departures.cc), and writes the record. It removes it if the move fails, and turns it into a lead once a QEMU that has started since runs the domain here.

| choice | why |
| --- | --- |
| By the facts, and not as the key is given | `--tls` and permitted clear text ask for no key |
| The record always says "fenced", and [the boot looks](unshared-fence-passes-for-one.md) | A domain that is not attached tells its agent nothing of its fence |
| Only a lead if no agent answers | A plain host would never deny the domain, and would refuse its start here for ever |
| A return counts only for a QEMU that is younger than the record | The source's own facts say "running" all through precopy |

**The second fix,** for two finds of the first's tester.

*A tunnelled move* names no destination, and neither do libvirt's status file and the domain's log. But libvirtd is connected to it. The agent takes [the hosts that this one is connected to](../../../src/agent/boot_guard/libvirt_peers.h) at libvirt's ports or ssh's, asks their agents, and records the one that has the domain.

*A move while the agent is down* is now noted by libvirt's hook. The adapter logs where it has sent the domain, and once that QEMU has ended the hook leaves [a note](../../../src/vmm/boot_guard/unheard_departure.h), unless a record of that move exists. The emulator counts the note as a record, and an agent makes it one. For a tunnel the hook lists libvirtd's and ssh's peers, at any port.

| not chosen | why |
| --- | --- |
| A note by the adapter | It would need a folder that every VMM can write, so any of them could replace another domain's record |
| A whole record by the hook | A record needs the name in the destination's certificate, and only an agent can find that, or that the host has no agent |
| A record without an address for a tunnel | Nobody could deny the domain, so each later start of an unfenced one would need an operator's word |
| The destination tells the source | It does not know a tunnel's source, and its word would race with a boot at the source |

**A bug in that,** which its tester found. A lone guess was trusted unasked. So a tunnel at another port, beside one connection to a third host's libvirtd, left a record of the wrong host, and that kept the hook from noting the right one. Each guess is now asked, only a host that says that it runs the domain gives more than a lead, and the hook's note replaces such a lead.

It costs a look at one folder every 2 s, and one `grep` of the domain's log as a QEMU ends. An unfenced domain that has left while its host's agent was stopped does not start there until the agent runs.

**What is left.** Without the package's hook, or with the adapter of fa98b1fa, a move that the agent misses leaves no note.

**Tests.** `test_a_departure_by_qemus_own_migration_counts` and the four after it in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py), and `LibvirtPeers`.
