# A VM that is booted afresh a little later erases the loss of its namesake

**Open.** No cure has been tried yet.

Found by an independent tester, in the cures for a fresh VM that passed for a lost one. Both agents and both VMMs are killed in postcopy, and neither host reboots. The planner notes that the VM may be lost. When it is then booted afresh on either host, that note goes, and `drain` exits with 0.

**Cause.** Such a note lasts until a VM of that name shows up, unless a host had rebooted or had another VMM when the note was made. A VM of that name on a third host has the same effect.

**A cure to try.** Keep both VMMs of the move with the note, and believe no other on those two hosts.

**Tests.** [test_booted_afresh_later.py](../tests/test_booted_afresh_later.py) has three expected failures, and their controls.
