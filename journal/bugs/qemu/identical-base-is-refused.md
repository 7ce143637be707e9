# A base with the same data kept a VM on its host

**Partly fixed.** A base may be published again, or converted between raw and qcow2. Cost: a source whose base was published again reads both files whole, once, and its pause waits for that while the guest runs.

It came with [the comparison of disks](../../decisions/comparing-disks.md), whose tester found it. The VM stayed, unharmed.

**How it shows.** The base was downloaded again, or each host has converted its own. 17adea34 moved such a VM.

**Cause.** Images are compared as files, by time, length and samples. Without the time, an update that lies between the samples would pass.

**Fix.** Both parts read the files [without QEMU](../../../src/vmm/qemu/disks/image_digest.cc), and so without its big lock.
- A source can open both the old file and the new. If all of their data is the same, it tells of the new one. Should that take longer than `migration.pause_timeout`, this move can fail, and the next finds the answer.
- Two hosts' own bases are compared by [all that a guest would read](base-differs-between-the-samples.md).

**What is left.** A base in a third format, or with zstd or subclusters, has to be the same file byte for byte. On a network file system, a copy has to keep its time.

**Tests.** `test_a_vm_moves_onto_a_base_with_the_same_data`, `test_a_vm_moves_onto_a_raw_conversion_of_its_base` and `test_but_not_onto_one_that_is_nearly_the_same`.
