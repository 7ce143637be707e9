# `systemctl reload` succeeded though the agent had refused the files

**Fixed.** A reload now waits for the agent's answer, and fails after a minute without one.

Found by an independent tester. A host's certificate was renewed with another first name, and a revocation came with it. The reload exited with 0, the agent kept its old files, and the revoked host stayed trusted.

**Cause.** The unit ran `--check-config`, and then sent SIGHUP, which has no answer. Only the running agent knows its name. Even a good reload returned before the files were in force.

**Fix.** `pageferry-agent --reload PID` queues the SIGHUP with a value, and the agent answers with a signal that says how it went.
Teaching `--check-config` the name would have cured one reason for a refusal, and left the others. systemd 252 has no `Type=notify-reload`.

The planner's unit still sends a plain SIGHUP. By reading, its `--check-config` makes the same checks as its reload, unless `cell` has changed too.

**Test.** `test_a_reload_fails_if_the_agent_keeps_its_old_certificates` runs the unit's commands, without systemd.
