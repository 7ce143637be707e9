# A stopped cell does not go on when its witnesses' disks are mended

**Fixed.** Cost: an agent that has no copy looks for one every second, until a planner sends it one.

Found by an independent tester. Two of three agents start without their `state_dir`, and a new planner stops for too few witnesses. The operator mounts the volumes, with the copies intact.
The cell stays stopped until those agents are restarted, and meanwhile advises `accept-intent`.

**Cause.** `DiskStore` reads `fleet.intent` only as it is made, and a planner in doubt sends no copies.

**Fix.** An agent that finds a copy later calls the planner anew, since only a first report carries it.

**Tests.** `test_a_cell_goes_on_once_its_witnesses_disks_are_mended`.
