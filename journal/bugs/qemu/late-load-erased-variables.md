# A destination that never got the VM erased its firmware's variables

**Fixed.** Cost: none. The same write comes later.

Found by an independent tester.

**How it showed.** The file of a `uefi-vars-x64` device was on shared storage. The destination stalled, the move failed, and the guest set a variable. The destination then loaded the old state, and wrote that over the file.

**Cause.** The device saves its file as it is loaded, outside the block layer and so without waiting for the handover.

**Fix.** During the load [it has a memfd in that file's place](../../../src/vmm/qemu/devices/firmware_variables.cc), which is copied when the disks are taken.

**A second bug, QEMU's own.** After a move, QEMU 10.0 refused to set a variable, for lack of room, and sometimes it crashed in the load, so that the VM stayed. It neither migrates nor clears a variable's digest, which 11.0 mends (b28c3ad1d6).
The adapter now gives QEMU's description of a variable a step that clears it before the load. The test used to have `malloc()` clear its memory, and now has it spoil that. The digest of an authenticated variable still does not travel before 11.0, as in QEMU's own migration.

**Test.** `test_a_file_of_variables_is_written_only_after_the_handover`.
