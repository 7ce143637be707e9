# A stalled VMM revived a move that had failed without it

**Fixed.** Cost: for `migration.peer_timeout` after a restart, a move that finds no VMM waits while any VMM of that host has yet to attach. The note beside the sockets has more fields, which an older agent ignores.

Found by CI, in the chaos of seed 774920317 with `--scarce`. No VM was harmed.

**How it showed.** A destination ended a move with "gave up waiting for the agent", 30 s after its source had ended it for another reason. CI keeps no logs. In 137 replays on a crowded machine that very answer did not come again, but six showed a destination going back from `ended` or `precopy` to an earlier phase. One of those had the whole sequence, until a further restart cut the 30 s short. The second test below gives CI's answer every time.

**Causes.** The destination's VMM had a ledger of which the source had not heard, and was stalled while its agent restarted on a disk without that record. The source began the move anew.
1. After one second that attempt failed with "no VMM is waiting", though the kernel showed that a VMM had yet to attach.
2. An attempt without a VMM has no ledger, so only the disk knew of that ending. Once the disk had lost it too, the VMM revived its own attempt, and waited for a source that had finished. Or a source that had not heard began yet again, and a move that had been shown as `failed` completed.
3. The new attempt showed `prepare`, where the first had shown `precopy`.

**Fix.** Such an attempt waits for the VMM, unless a launcher would start another. The note beside the sockets keeps the whole record of an ending without a VMM, and whether precopy has been shown.

**What a tester found in that fix.** A `retry` waited for the move's own stalled VMM, which `test_the_moves_own_stalled_vmm_does_not_delay_a_retry_on_an_empty_disk` forbids, so a later attempt no longer waits here. And the ending was open again for some milliseconds while the VMM was discarded, as it had been before. The ledger is now marked as shown. `test_nor_is_it_shown_as_open_while_that_vmm_is_discarded` polls for that, so without the fix it fails only by a race.

**What is left.** A reboot takes the note, [as it does for other endings](ending-opens-again.md). By reading: a VMM that attaches just between the end of that wait and the saving of the ending is kept until its own timeout.

**Tests.** In [test_shortage.py](../../../tests/service/test_shortage.py): `test_a_move_waits_for_a_vmm_that_is_stalled_for_longer_than_its_agent_takes_to_start`, `test_a_failed_move_is_not_revived_once_the_disk_has_lost_that_too`, `test_a_move_that_has_failed_for_want_of_a_vmm_does_not_begin_again_on_an_empty_disk` and `test_nor_does_its_phase_fall_meanwhile`. Each failed before.
