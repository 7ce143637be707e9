# A boot that is refused destroys the only copy

**Fixed.** Cost: if a source's VMM dies in the pause, the VM boots on that host only once the move has ended or has been abandoned.

Found by an independent tester. The paused VMM died while its host shut down, and a supervisor started it again. The boot was refused, and yet the move ended as `lost`, with "started afresh".

**Cause.** The library took its presence lock early if the VM had a move. The agent therefore took it for a VMM that already ran, admitted it, and gave the kept copy up. Only then did the library look for the shutdown.

**Fix.** No boot is admitted while the host keeps a copy, so none ends one. The library asks [the guard](../../decisions/one-boot-guard.md) before it calls, which also covers an agent of 17adea34. A VMM with the library of 17adea34 still looked like one that runs, until the agent [went by its thread too](records-missed-the-last-releases-moves.md).

**Tests.** `test_a_supervisors_restart_does_not_cost_a_paused_vm_its_memory` in [test_boot_guard.py](../../../tests/boot_guard/test_boot_guard.py), and the three that follow it.
