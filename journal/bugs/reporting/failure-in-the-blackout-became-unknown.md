# A move that had failed in the blackout became `unknown` if the guest then powered off

**Fixed.** It costs nothing.

Found by an independent tester, as what was left of [an earlier bug](cancel-became-unknown.md).

**How it showed.** A drain's move failed after the pause, and the guest ran on. It powered off before `libvirt.migrate_command` had exited. The drain said that it may have been lost.

**Cause.** A domain that had gone counted as having stayed only if its move had never paused it. What its QEMU had told was forgotten with that QEMU.

**Fix.** For an open order, the agent keeps when that QEMU last said that it had resumed the guest. A failure stands if that was after the pause.

**Tests.** `test_a_failure_in_the_blackout_stands_though_the_domain_runs_and_is_then_shut_down`, `DomainFate.ADomainThatHasGoneAfterABlackoutHasStayedOnlyIfItRanAgain`.
