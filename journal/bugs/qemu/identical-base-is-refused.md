# A base with the same data kept a VM on its host

**Partly fixed.** A base may be published again, or converted from qcow2 to qcow2. Cost: each QEMU reads the tables of its read-only qcow2s once. A source whose base was published again reads both files whole, once, and its pause waits for that while the guest runs.

It came with [the comparison of disks](../../decisions/comparing-disks.md), whose tester found it. The VM stayed, unharmed.

**How it shows.** The base was downloaded again, or each host has converted its own. 17adea34 moved such a VM.

**Cause.** Images are compared as files, by time, length and samples. Without the time, an update that lies between the samples would pass.

**Fix.** Both parts read the files [without QEMU](../../../src/vmm/qemu/image_digest.cc), and so without its big lock.
- A source can open both the old file and the new. If all of their data is the same, it tells of the new one. Should that take longer than `migration.pause_timeout`, this move can fail, and the next finds the answer.
- Two hosts' qcow2s are compared by the whole list of the clusters that they have, and by 32 to 63 of those. That takes the place of the file's length and samples, unless both are compressed.

**Wrong guess.** We first took that for no weaker in any case. A tester moved a VM onto another build of a compressed base, whose length would have told. A compressed base and a plain one that have the same clusters, and differ only between the samples, still pass for the same.

**Not chosen.** A whole hash at both ends. Neither knows beforehand that the other's file differs, so every move would read every base twice. A destination that is launched for the move could rarely finish.

**What is left.** A host's own base in another format, with another size of cluster, with zstd or subclusters, or whose conversion has dropped clusters of zeros that the other has, is still refused.

**Tests.** `test_a_vm_moves_onto_a_base_with_the_same_data` and `test_but_not_onto_one_that_is_nearly_the_same`.
