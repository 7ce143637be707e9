# `adopt` ended migrations, and left two things undone

**Fixed.** While libvirt moves a domain, `adopt` and `--undo` stop before they restart libvirtd, and have to be run again.

Found by reading, when `adopt` was written.
- It restarted libvirtd under a migration, which libvirtd then gives up.
- After `--undo` the hook kept no XML of a domain that pageferry was moving, though `await-domain` needs it. The hook went by the emulator's path alone.
- A QEMU user of the operator's own was not put in `pageferry-vm`, and could not open `/dev/userfaultfd`.

**Fix.** See [the decision](../../decisions/adopting-a-host.md#gaps-that-were-closed-later).
A migration could still begin between the look and the restart, which matters if `adopt` or systemd is held up just then. libvirt has no hook at a source, so libvirtd now gets `SIGSTOP` before the look, and systemd's `SIGCONT` comes with its `SIGTERM`.
If there is no restart, a shell wakes it, and that outlives a killed `adopt`. Cost: libvirtd answers nobody meanwhile. An independent tester showed that this hangs a unit which requires libvirtd and calls it as it stops, so the shell now waits for 10 s at most, and after that the gap is open again. A request that meets the restart fails, as any does.
That gap was closed next. Once the look has found nothing, the same shell sends `SIGTERM`, wakes the daemon, and only then has systemd restart it, without the units that require it. The shell decides, and not `adopt`: an `adopt` that is held up in its look would otherwise end a daemon that had been woken, and one that is killed would leave it down. After 10 s without a verdict the daemon goes on, and `adopt` fails.
The first cure asked for the groups of a user who is only a number, which fails, and would have refused such a host.

**Tests.** `test_no_migration_begins_between_the_look_for_one_and_a_slow_restart`, `test_libvirtd_goes_on_if_the_look_does_not_clear_its_restart`, `test_libvirtd_is_not_restarted_under_a_migration`, which writes libvirt's status file itself, `test_after_undoing_the_hook_keeps_the_xml_of_a_domain_that_pageferry_is_moving` and `test_qemus_user_joins_the_group_that_may_open_the_device`.
