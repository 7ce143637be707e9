# A host that was drained in time was overdue once it was powered off

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** It was listed as `draining, overdue, silent`, which raises an alert.

**Cause.** The deadline stayed in its mark.

**Fix.** It is dropped once the host has been seen empty.

**Tests.** `Drain.ThatEndedInTimeIsNotOverdueOnceItsHostIsOff`.
