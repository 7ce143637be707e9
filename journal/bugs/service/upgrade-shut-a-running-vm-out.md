# An upgrade after a failed move shut a running VM out

**Fixed.** Cost: none.

Found by the audit. An agent with another version of the ledger turned the VM away for good.

**Cause.** The ledger was marked spent only when the lanes had given up, after an hour.

**Fix.** It is marked before the VM is listed as running. The version is also checked before the size, so that the refusal says what to do.

**Test.** `test_an_upgrade_takes_on_a_vm_that_stayed_though_its_destination_has_not_heard`.
