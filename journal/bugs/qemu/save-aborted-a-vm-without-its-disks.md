# A stopped VM that lacked its disks was aborted by a save or a resize

**Fixed.** Cost: under `pageferry run`, a VM that is `ARRIVED STOPPED` or `STILL PAUSED` takes only harmless commands until it has had `cont`.

Found by an independent tester of the connectors, in what [an earlier cure](resize-aborted-an-unowned-copy.md) had left.

**How it showed.** A backup held the disk for a moment as a paused domain arrived. `virsh save`, `dump`, a snapshot or QEMU's own migration then aborted the only copy. Under `pageferry run`, so did `block_resize`.

**Cause.** QEMU asserts that it holds the disks. The proxy took them before the block layer's commands, but not before `migrate` or the human monitor's. Without libvirt nothing did.

**Fix.** The proxy takes them before those too, or refuses the command. Without libvirt, a resume that has failed leaves the commands refused that a switchover refuses, with a reason of its own, until the VM starts or a later resume has taken the disks.

**Not chosen.** Trying for the disks in the background could take them from a destination that an operator has told to take the VM over.

**Tests.** `test_a_paused_domain_that_has_arrived_without_its_disks_can_be_saved`, `test_no_command_aborts_a_vm_that_was_left_without_its_disks`, `Leaving.OrBeforeItIsSaved`.
