# A VM was sent to a host that was shutting down, and died with it

**Fixed.** Cost: no move begins on a host once its shutdown has reached `pageferry-shutdown.service`, so a unit that empties the host then has to be stopped before that one. Each move that is refused counts as failed for a rollout.

Found by an independent tester of the operator's tools, in [the cure](../../../docs/install.md#under-systemd) that has a shutdown wait for postcopy.

**How it showed.** A drain sent a VM to b, and b was powered off. The shutdown cancelled the move and went on. Two seconds later the planner sent the VM there again, it arrived, and the host went down under it.

**Cause.** The script ended at the first moment with no move. The agent stays up until the host's VMs have been stopped, which can take minutes.

**Fix.** The script first posts a link beside the VMMs' socket, with the boot id, and then lists the moves. The agent looks for it under the lock that it holds while a move begins, at either end, and a list waits for that lock. So a move is refused or listed.

**A gap in the first fix.** The same tester found that QEMU's own migration still brought a domain in, and that a drain then exited with 0. The emulator, libvirt's hook and the library now look for that link as they do for a grant. One of QEMU's own that is under way already is libvirt's, and is not waited for.
A drain also cut the cause off the front of libvirt's error, and showed only its advice. It now keeps 1,000 characters, and not 200 (`OrderedMoves.AreJudgedByWhereTheDomainIs`).
Another tester saw, by reading, that the link outlives a soft reboot and would keep VMs from starting at that boot. tmpfiles now removes it first. Debian 12 has no soft reboot, so that is untested.

**Tests.** `test_qemus_own_migration_brings_no_domain_to_a_host_that_is_shutting_down`, `test_no_move_begins_on_a_host_that_is_shutting_down` and `test_a_drain_sends_no_vm_to_a_host_that_is_shutting_down`. All fail on the old programs. No test meets the race that the lock closes.
