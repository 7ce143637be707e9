# After five cancels, a host turned the VM away

**Fixed.** Cost: none.

Found by the audit. The sixth move within ten seconds failed with "the launcher sh exited with status 1".

**Cause.** Each move starts `pageferry-incoming@`, which had systemd's usual limit on starts.

**Fix.** It has none.

**Test.** The claim `a_vm_can_move_after_many_cancels` of `./dev package --try`. [test_packaging.py](../../../tests/service/test_packaging.py) checks the unit's text.
