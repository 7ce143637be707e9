# A launch that has failed bars a boot, with a false reason

**Fixed.** Cost: a boot that is refused during a launch makes the next need an operator's word, unless the VM arrives.

Found by an independent tester. The destination's launcher fails, and so does the move. The operator stops the VM to move it cold. Until `launcher.timeout` has passed, its boot there is refused: it "runs on another host and is on its way here".

**Cause.** `VmRegistry::expect` keeps a launched VMM from booting a second copy by mistake. Only an arrival or the time undid that.

**Fix.** Once the launcher has failed, only a process that was born before that is refused. But a launcher may have failed just because its boot was refused, and a supervisor may try again. So such a refusal leaves [the one record of a departure](../../decisions/one-record-of-a-departure.md), with no host to ask.

That also mends a second run that was known by reading: if a launcher's wrapper dropped its environment, its supervisor got in once `launcher.timeout` had passed.

A tester found that this costs a fenced VM the word too, if its source dies and a failover boots it here within `launcher.timeout`. That stays: the destination cannot know of the fence, nor tell that boot from the launcher's.

To ask the source was considered. A destination does not know where its source listens.

**Tests.** The last two in [test_library_contract.py](../../../tests/service/test_library_contract.py).
