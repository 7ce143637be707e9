# A VM without a fence leaves a record that says it has one

**Partly fixed.** Cost: two questions to the VMM in each move, both outside the blackout.

Found by an independent tester of [the record of a departure](../../decisions/one-record-of-a-departure.md). The fence's directory was unmounted before a move, or the destination had none. A supervisor's restart at the source then got in while either agent was down, and both copies ran.

**Cause.** The source went by what its VMM had said of the fence as it attached, and a later answer could not make the record stricter.

**Fix.** The agent asks again as the move begins, and once more before it dismisses the VMM, whose pause has just used the storage.

**What is left.** A destination that lacks the source's fence. No frame of the frozen wire says so, and no cure was built. The source could ask after the move, but would have to wait until the new VMM has looked at its own disks. `pageferry check` at the destination names such a VM.

**Tests.** The last two in [test_departures.py](../../../tests/test_departures.py). The second is expected to fail.
