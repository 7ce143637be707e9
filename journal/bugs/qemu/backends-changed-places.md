# Without the log, memory backends could change places

**Fixed.** Cost: about 60 bytes of state for each backend. A source with an older adapter is not checked.

Found by the audit.

**How it showed.** The two hosts' scripts named their DIMMs differently. Without the log the move said `completed`, and each DIMM had the other's contents.

**Cause.** Without the log the backends are hidden from QEMU's stream, and with them its check of their names and addresses. The agents compare only sizes.

**Fix.** Each backend's name, size and guest address go [behind the stream](overlay-stayed-behind.md), and the destination refuses the load if its own differ.

**Test.** `test_a_destination_with_other_backends_gets_no_vm`. With the log it passes on the old code too.
