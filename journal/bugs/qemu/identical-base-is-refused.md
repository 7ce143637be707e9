# A base with the same data keeps a VM on its host

**Open.** It came with [the comparison of disks](../../decisions/comparing-disks.md), whose tester found it. The VM stays, unharmed.

**How it shows.** The base was downloaded again, or each host has converted its own. 17adea34 moved such a VM.

**Cause.** Images are compared as files, by time, length and samples. Without the time, an update that lies between the samples would pass. We keep the refusal, since moving onto other data is worse.

**Test.** `test_a_vm_moves_onto_a_base_with_the_same_data` in [test_qemu_image_limits.py](../../../tests/test_qemu_image_limits.py) is expected to fail.
