# A VM was handed to a tmpfs that had no room for it

**Fixed.** Cost: none.

Found by an independent tester of the data path.

**How it showed.** Two regions of 64 MiB were admitted to a tmpfs of 80 MiB. In postcopy the guest froze, until an operator enlarged that.

**Cause.** The file system's free space was added once for each region. The same mistake stood between VMs: what another arriving VM had yet to take was subtracted from the host's memory, but not from their tmpfs.

**Fix.** Room is counted once for each file system, less what other arriving VMs on it have been promised. Nothing is reserved, so another program can still take it later.

**Tests.** The first two in [test_room_counted_once.py](../../../tests/transfer/test_room_counted_once.py).
