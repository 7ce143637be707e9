# An export at a destination that was starting lost flushed writes

**Fixed.** Cost: an incoming QEMU refuses such commands from its very start.

Suspected by an independent tester of the connectors, and reproduced by a developer.

**How it showed.** A tool connected to the destination's monitor as QEMU started, and exported the disk over NBD for a moment. On storage without locks the move completed, and a write that the source had flushed after the export was gone. QEMU 7.2 and 10 did the same.

**Cause.** An export activates the image, so QEMU reads its tables then and never again. Exports were refused at a waiting destination, but only once the adapter had inspected the machine, and QEMU serves its other monitors meanwhile.

**Fix.** The commands are held on QEMU's main thread as soon as the machine is built, before it serves any monitor.

**Test.** `test_an_export_at_a_destination_that_is_starting_loses_no_write`.
