# A stopped cell does not go on when its witnesses' disks are mended

**Open.** No fix was tried, for lack of time.

Found by an independent tester. Two of three agents start without their `state_dir`, and a new planner stops for too few witnesses. The operator mounts the volumes, with the copies intact.
The cell stays stopped until those agents are restarted, and meanwhile advises `accept-intent`.

**Cause.** `DiskStore` reads `fleet.intent` only as it is made, and a planner in doubt sends no copies.

**A likely cure.** Read a copy that could not be read again, and then call the planner anew: only a first report carries the copy.

**Test.** `test_a_cell_goes_on_once_its_witnesses_disks_are_mended` is expected to fail.
