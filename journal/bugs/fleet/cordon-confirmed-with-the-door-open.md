# A cordoned host took a VM after a crash, or in a cell that had stopped

**Fixed.** Cost: a cordoned host refuses a `retry` of a move that it has forgotten. In a cell that has stopped, `cordon` takes up to 3 s.

Found by an independent tester of the operator's side, in [the first cure](cordoned-host-takes-a-vm.md).

**How it showed.** `cordon` exited with 0, and a move by hand to that host then completed.

**Causes.** A host that had crashed in postcopy no longer listed that move. The planner took it for one that had yet to get in, and kept the door open for everybody until it was abandoned.
And a cell that has lost changes closes no doors, but `cordon` did not wait for the host's leave to stay open to run out.

**Fix.** A move that its source shows beyond `prepare` has got in. A cell that has stopped waits that leave out.

**Tests.** `Fate.AMoveThatItsDestinationHasForgottenKeepsNoDoorOpen`, `Drain.ACellThatHasStoppedConfirmsACordonOnlyOnceTheHostTakesNoVms`.
