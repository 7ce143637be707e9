# A detach went unheard if the connection had just broken

**Fixed.** Cost: none.

Suspected by an independent tester of the core, from reading, and reproduced by a developer.

**How it showed.** The agent kept the VM until its VMM's process exited.

**Cause.** `Detach` was sent only on a connection that was up. [A full socket](lost-detach.md) had been mended before.

**Fix.** If the library could not say `Detach`, it calls the agent once more to say it, and the agent reads that call although the caller has hung up.

**Wrong guess.** That a detach in precopy also leaves the dirty log and the throttle on. A cure was written, and its test passed without it: their destructors turn them off.

**Test.** `SourceTest.ADetachIsHeardThoughTheConnectionHasJustBroken`.
