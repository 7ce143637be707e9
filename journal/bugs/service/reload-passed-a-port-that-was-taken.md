# A reload passed settings with which the agent could not start

**Fixed.** A port that the agent has itself is not tried at a new address if either address is a wildcard.

Found by an independent test. With a new port that another program had, or another agent's `state_dir`, `systemctl reload` succeeded. The restart then failed, and a VM in postcopy stayed frozen until the file was put back.

**Cause.** `--check-config` is a process of its own, and cannot tell the running agent's ports and lock from another's. So it tried neither.

**Fix.** As it reloads, the running agent tries each port and directory that is not its own.

**Cost.** Such a reload keeps the old certificates too, as it does after any other mistake in the file.

**Test.** `tests/service/test_reload_before_a_restart.py`.
