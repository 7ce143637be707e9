# An agent that starts without a move's record forgets its ending

**Partly fixed.** Cost: a page of `/run` for each ending in the history, so 4 MiB at most. A reboot on a disk that is still full forgets.

Found by an independent tester.
- If the disk was full before the move began, `status ID` exits with 4 after a restart, and `status VM` answers from an earlier move.
- If the agent starts once on an empty disk, and a backup from the middle of the move is then put back, a completed move is shown as waiting.

**Cause.** The note beside the socket has the ending, but `ShownFigures::recall` deletes a source's note whose record the disk lacks. Nor has that note the VM's name.

**Fix.** The note kept the whole record for one kind of ending, that of an attempt without a VMM. It now does so for every ending, and a starting agent puts those in the place of its disk's, and writes them there. The notes go with the history's surplus. The same cures [an abandoned move on an old disk](../fleet/old-disk-opens-an-abandoned-move.md).

**What failed.** At first an ending on the disk won over the note. The cure's tester then lost `RUNS TWICE`, which is added to an ending later.

**What cannot be fixed.** A host whose disk took no write, and whose memory has gone with a reboot, has nowhere to have the ending from but its peer. A source asks that. A destination says `unknown`, which is true: `test_an_ending_outlasts_a_bad_disk_and_a_reboot` is expected to fail.

**Tests.** `test_the_ending_of_a_move_that_began_on_a_full_disk_outlasts_a_restart` and `test_an_ending_outlasts_an_empty_disk_and_then_an_old_one`.
