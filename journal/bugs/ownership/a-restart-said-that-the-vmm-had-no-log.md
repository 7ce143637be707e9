# A restart of the source's agent failed a managed move, saying that the VMM had no dirty log

**Fixed.** Cost: none.

Found by an independent tester of the core, at the first to third restart in precopy. It took a move that was over 20 s old, and a VM that cannot be compared within the allowed downtime, as no large one can.

**Cause.** A new agent hears of the log only as it prepares. If the manager repeated its orders before that, the agent judged by what it did not know yet.

**Fix.** There is no such verdict until it has prepared.

**Test.** `Precopying.ARestartedAgentDoesNotJudgeBeforeItKnowsWhetherThereIsALog`.
