# A namesake's departure took the place of a domain's record

**Partly fixed.** Cost: a domain's start reads all records of its host unless it finds its own under its name. A record stays for each UUID that has left, where one stayed for each name.

Known from a review. A domain left, another with its name and another UUID left too, and the first then started on that host unasked.

**Cause.** There was one record for each name.

**Fix.** The older record is set aside as `NAME@TICKET`, and a domain finds its record by its UUID, in any entry. `abandon NAME --not-running-elsewhere` removes those too. Earlier releases pass such entries over.

**Not chosen:** to file every domain's record under its UUID. The emulator and the agent of fa98b1fa look under the name, so each record would have needed two homes.

**A bug in that,** which its tester found. A domain whose name is no name for a VM goes by its UUID, and its ticket is a hash of that name. So two such namesakes had equal tickets, and the second was refused where the first had left. Their UUIDs now decide.

**Still open,** as a later tester showed: that cure takes any name that looks like a UUID for the domain's UUID, and `is_same_domain` ignores equal tickets if both names do. A domain without a fence that has such a name, moves, and is renamed at its source to another such name then starts there, and runs twice. By reading, fa98b1fa follows no rename at all.
No cure has been tried. The adapter could say whether the name or the ticket comes from the UUID. `test_a_departure_counts_after_a_rename_between_names_that_look_like_uuids` is marked as a known issue.

VMs without a manager have nothing but their name, and keep [that limit](host-has-no-lead.md).

**Tests.** `test_the_record_of_a_departure_follows_the_uuid` and the one after it in [test_libvirt_guarded_boots.py](../../../tests/libvirt/test_libvirt_guarded_boots.py).
