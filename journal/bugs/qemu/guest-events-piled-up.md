# A guest could make its QEMU grow without end

**Fixed.** Cost: one more thread in each QEMU, through which the answers of the adapter's monitor now pass.

Found by the audit.

**How it showed.** A guest that wrote ACPI's status register in a loop made an event of each write, and its QEMU grew by 10 MiB a second.

**Cause.** The adapter read its monitor only while it awaited an answer, and QEMU keeps all that is unread.

**Fix.** A thread owns the socket, hands answers over, and drops every event but those of a migration without parsing it. That covers libvirt's domains too.
Polling between steps would have let events pile up behind a step that waits.

**Test.** `test_a_guests_events_do_not_pile_up_in_its_qemu`.
