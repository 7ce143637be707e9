# A domain that was to stay paused never finished its move

**Fixed.** Cost: a manager whose source VMM dies before the offer gets the VM at the destination without a claim, as it did if that VMM died after the offer.

Found by an independent tester of the connectors. The source's QEMU died between the save and the offer of `virsh migrate --suspend`, and both agents waited for good.

**Cause.** Such a manager claims nothing, and decides by ending the source's VMM. That counted only after the offer.

**Fix.** A VM that is offered without its VMM is handed over at once.

**Wrong guess.** [An earlier fix](unclaimed-move-said-to-finish-by-itself.md) took this wait for right, and only mended its words.

**Tests.** `test_so_does_one_that_is_to_stay_paused` and [test_unclaimed_vm.py](../../../tests/handover/test_unclaimed_vm.py). The simulator's managers now leave some VMs paused, and its seed 148 found this too.
