# A host denied an abandoned VM whose VMM still ran it

**Fixed.**

After `abandon` in postcopy the move had ended, so the destination told a host that would boot the VM "not here". Its VMM ran the guest until it had heard that it was discarded, and a VMM that was stopped ran it again for a moment once it was continued. Only a fence refused that boot.

The simulator found it in about one seed of 9,000, and its check then left such a VM out. With real programs and a stopped VMM it happened each time.

The registry now notes that a VMM may run its VM, from the order to resume, or from a restarted agent's finding a ledger that is past the handover. The note lasts until the VMM has answered the discard or exited. Meanwhile the host answers that it cannot tell yet, and the asker goes on asking for 3 s. "It runs" would have refused at once, and for good, a boot that comes a millisecond early. The end of the move could not wait for the VMM instead, since `abandon` has to work when a VMM hangs.

A boot on the host where the operator has said `abandon` asks nobody, and is as it was.

The test is `test_an_abandoned_vm_boots_only_once_its_vmm_has_discarded_it`, and the simulator's check has no exemption any more.
