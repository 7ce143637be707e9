# A cancel during the launch left a VMM behind

**Partly fixed.** Cost: a VMM that an operator starts with the same source, within `launcher.timeout` of a launch that brought none, is taken for the launcher's and discarded once.

Found by the audit, and by `./dev chaos qemu` in 5 of 22 runs. The VMM attached after the migration had ended, or just before, and waited for ever. It held its memory, and refused the VM from any other host.

**Cause.** A migration without a VMM had nobody to tell of its ending.

**Fix.** `Launches` knows which migrations look for a VMM and which launches have brought none. Whenever a VMM attaches or a search ends, launched VMMs that nobody wants are told `DISCARDED`. Those of an earlier agent are too, 3 s after `local.reattach_time`, if they descend from the command. One that a daemon starts for an agent that has since restarted is not known, and waits as before.

**Test.** tests/test_launched.py. What is left is its expected failure, `test_a_cancel_frees_a_vmm_that_a_daemon_starts_for_an_agent_that_has_restarted`. No cure for that was tried.
