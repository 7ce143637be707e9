# A caller who was refused erased where a VM went

**Fixed.** Cost: none known.

Found by an independent tester.

**How it showed.** Another user of `local.vmm_users` attached under the name of a VM that had just left, while the destination's agent restarted. It was refused. After a restart of its own, the source's agent admitted a supervisor's boot, though the destination answered and ran the VM.

**Cause.** `check_has_not_just_left` ran before the caller was authenticated, and took the note off the disk when the destination did not answer.

**Fix.** [The one guard of boots](../../decisions/one-boot-guard.md) is asked only after authentication.

**Test.** `test_no_boot_of_a_vm_whose_name_a_stranger_has_claimed` in [test_forgotten_departures.py](../../../tests/boot_guard/test_forgotten_departures.py) fails on 17adea34.
