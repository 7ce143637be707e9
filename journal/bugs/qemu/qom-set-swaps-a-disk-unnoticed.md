# `qom-set` swapped a disk behind the comparison of the disks

**Fixed.** Cost: under `pageferry run`, a waiting destination and a source in its pause refuse every command that is not known to be harmless, such as `system_powerdown`, `set_link` or `qemu-io`. A QEMU whose human monitor has another layout than in 7.2 and 10 is refused.

Found by an independent tester, in what [the cure for changed media](medium-changed-back.md) had left.

**How it showed.** `qom-set` of a disk's `drive` was accepted at a waiting destination, and at the source in the pause. The move said `completed`, and the VM ran on another disk than it last had.

**Cause.** The commands that were held in a switchover were a list of bad ones, and no such list is whole. It also lacked `qemu-io`, `migrate-incoming`, and the commands for bitmaps and trays.

**Fix.** All commands of QMP and of the human monitor are held, but for a list of harmless ones. They are released in QEMU's own start of the VM, so whoever sees it run finds them free. The adapter loads by a command of its own, and the destination's capabilities are frozen from the load on, since QEMU takes the disks early without `late-block-activate`.
`qemu-io reopen` can change a disk's files and change them back in precopy, and is now noted like the other commands that can.

**Not chosen.** To compare the disks again at the load would find a swap, but not a command that only takes the disks.

**Tests.** `test_a_disk_is_not_swapped_once_the_disks_are_to_be_compared`, `test_only_what_is_known_to_be_harmless_gets_into_a_switchover`, `test_a_destination_that_has_loaded_the_vm_keeps_its_capabilities`, `test_no_vm_moves_onto_a_file_that_was_reopened_back`.
