# One host could fill the VMM that was launched for another

**Fixed.** Cost: while a move waits for the VMM that it has launched, a VM of that name is refused from any other host.

Found by the audit, by reading. A host in `migration.sources` that sent a VM of the same name at that moment could be given the VMM, and the rightful move would fail.

**Cause.** The packaged launcher does not tell the VMM its source, and the agent gave a waiting VMM to whichever migration looked first.

**Fix.** The agent refuses the second host. That host can still have a VMM launched for itself at any other time, as the threat model says.

**Test.** `test_no_other_host_gets_the_vmm_that_is_launched_for_one` in [test_launched.py](../tests/test_launched.py). Without the fix the second host was let in and waited for a VMM. The test does not run the race for it.
