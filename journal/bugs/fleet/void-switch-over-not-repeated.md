# A deadline's order to switch over was not repeated if it was void

**Fixed.** Cost: a report names the latest orders that were void.

Found by the audit, which suspected it from reading the code.

**How it showed.** By reading: precopy would go on past the deadline.

**Cause.** The order was given once.

**Fix.** It is given again after any void orders, and when the agent calls anew.

**Tests.** `Drain.CutsPrecopyShortAgainIfThatOrderWasVoid`.
