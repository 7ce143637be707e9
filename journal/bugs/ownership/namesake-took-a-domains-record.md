# A namesake's departure took the place of a domain's record

**Partly fixed.** Cost: a domain's start reads all records of its host unless it finds its own under its name. A record stays for each UUID that has left, where one stayed for each name.

Known from a review. A domain left, another with its name and another UUID left too, and the first then started on that host unasked.

**Cause.** There was one record for each name.

**Fix.** The older record is set aside as `NAME@TICKET`, and a domain finds its record by its UUID, in any entry. `abandon NAME --not-running-elsewhere` removes those too. Earlier releases pass such entries over.

**Not chosen:** to file every domain's record under its UUID. The emulator and the agent of fa98b1fa look under the name, so each record would have needed two homes.

**A bug in that,** which its tester found. A domain whose name is no name for a VM goes by its UUID, and its ticket is a hash of that name. So two such namesakes had equal tickets, and the second was refused where the first had left. Their UUIDs now decide.

**A second,** which a later tester found. That cure took any name that looks like a UUID for the domain's UUID, so a domain that was renamed from one such name to another started where it had left. One side of each comparison knows better: the emulator has the UUID, and the agent has libvirt's name of each QEMU. Equal tickets now decide if either side is known to go by its name.
A record does not say which it is. So a host that the domain has only passed through, under another such name, does not send the question on. That takes two moves and two names that look like UUIDs.

VMs without a manager have nothing but their name, and keep [that limit](host-has-no-lead.md).

**Tests.** `test_the_record_of_a_departure_follows_the_uuid` and the two after it in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
