# A drain that FleetLock had begun noted no lost VM

**Fixed.** Cost: if no other host has room, its VMs stay until it is uncordoned. The host comes back from its reboot cordoned.

Suspected by an independent tester of the operator's side, by reading.

**How it showed.** `pageferry hosts` named no loss, and the other VMs were sent to the host that had lost one.

**Cause.** Losses were noted only for an operator's drain.

**Fix.** They are noted for any drain outside a rollout.

**Tests.** `Drain.ThatAskingBeganNamesItsLossesAndAvoidsThatHost`, `.ThatAskingBeganNamesItsLossAfterTheRebootToo`.

**Failed attempt.** At first the losses went with the host's turn, a reboot later. Found by an independent tester of the operator's side.
