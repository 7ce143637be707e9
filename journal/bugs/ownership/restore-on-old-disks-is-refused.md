# A saved domain is refused on disks that were put back with it

**Open.** It came with [the cure for a boot between a save and its restore](qemus-stream-makes-a-copy-fresh.md).

Found by an independent tester, with no fault and no move. A domain was saved and its disk copied. It was restored, ran and was destroyed. Then the disk was put back, by `cp` over it or by `qemu-img snapshot -a`, and the second restore said "this copy is stale". 17adea34 restores it.

**Cause.** The mark says that the VM has run since the save, which is true. To put a disk's contents back leaves its attribute as it is, and also the file in the fence's directory.

**Why it stays.** The fence would have to know that the disks are as they were at the save.

| option | why not |
| --- | --- |
| Samples of the disks | They miss most of what a guest writes, and so would admit the stale state |
| A digest of all of them | Each save would read the whole disks, as each host shuts down |
| Their mtime or size | A rollback changes those as a run does |
| To undo the cure | Old memory would then run on newer disks without a word, which corrupts them. This refusal loses nothing |

None was built. [Remove the mark](../../../docs/runbook.md#the-fence-refuses) as you put the disks back. Without a directory, a disk that is moved back, or copied with its attributes, needs nothing.
The same tester's revert to a snapshot of a suspended domain could be told apart, and is cured.

**Test.** `test_a_saved_domain_can_be_restored_again_on_its_disks_of_then` in [test_libvirt_fence_streams.py](../../../tests/libvirt/test_libvirt_fence_streams.py) is expected to fail.
