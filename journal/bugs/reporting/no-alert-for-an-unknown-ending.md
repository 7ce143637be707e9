# No alert fired for a lost VM whose source said `unknown`

**Partly fixed.** Cost: one more alert, which also fires for a safe VM whose host has lost the ending.

Known by reading, as the cost of [another fix](../fleet/moved-on-vm-called-lost.md). A source has sent everything, its destination dies for good, and an operator abandons the move. The source says `unknown`, and `PageferryVmLost` goes only by `lost`.

**Fix.** `PageferryVmMayBeLost` fires for an hour after any `unknown`.

**What cannot be fixed.** The word itself. A destination that died just before it had everything, and one that had everything, sent the VM on and then died, look the same to a source that has heard from neither.

**Tests.** `test_a_vm_that_has_died_with_its_destination_is_called_lost` is expected to fail. The alert has its case in [alerts_test.yml](../../../packaging/prometheus/alerts_test.yml).
