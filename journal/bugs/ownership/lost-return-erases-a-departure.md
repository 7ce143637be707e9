# A VM that is lost on its way back erases where it went

**Fixed.** Cost: if that source stays silent, a boot of the VM here needs an operator's word.

Found by an independent tester of [the record of a departure](../../decisions/one-record-of-a-departure.md). A VM without a fence came back from b to a, whose VMM died in postcopy. An operator took it back at b, and a boot at a then got in.

**Cause.** A move that was lost after the handover removed the record, as an arrival does. That was meant to spare the word after a source's crash.

**Fix.** Only a completed arrival removes it, as in the model.

**Test.** The last in [test_forgotten_departures.py](../../../tests/boot_guard/test_forgotten_departures.py).
