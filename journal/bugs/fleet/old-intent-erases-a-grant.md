# An old intent erased a later grant from a host's disk

**Fixed.** Cost: grants have a number, in the intent, in orders and reports, and on the disk. An older agent keeps none, and is served as before.

Found by the audit.

**How it showed.** A host gave the lock back, and took it again. etcd and the copies came back as they were in between. The
planner erased the grant from the host's disk, and sent it a VM.

**Cause.** Two grants of one boot could not be told apart.

**Fix.** A host's grant outranks the intent's if its number is higher. It is told 200 only once its disk has that very
number.

**Tests.** `Witnesses.AnOldSteadyStateTakesNoLaterGrantFromAHostsDisk`.
