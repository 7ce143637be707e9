# A full fence directory strands a VM that has no mark yet

**Fixed.** Cost: none. No release had this bug.

Found by an independent tester, on a full tmpfs. The boot went through, but the VM's move froze it, and its next boot was refused.

**Cause.** [The mark's attribute](glusterfs-serves-an-old-mark.md) was written first, and found room where the data did not. From then on a mark existed that could never be rewritten.

**Fix.** The data goes first. The look for the listing also asks for that room.

**Tests.** `test_a_directory_with_room_for_no_data_costs_only_the_fence` in [test_fence_troubles.py](../../../tests/fence/test_fence_troubles.py).
