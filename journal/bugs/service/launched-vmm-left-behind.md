# A cancel during the launch left a VMM behind

**Fixed.** Cost: a VMM that an operator starts with the same source, or in the packaged unit, within `launcher.timeout` of a launch that brought none, is taken for the launcher's and discarded once.

Found by the audit, and by `./dev chaos qemu` in 5 of 22 runs. The VMM attached after the migration had ended, or just before, and waited for ever. It held its memory, and refused the VM from any other host.

**Cause.** A migration without a VMM had nobody to tell of its ending.

**Fix.** `Launches` knows which migrations look for a VMM and which launches have brought none. Whenever a VMM attaches or a search ends, launched VMMs that nobody wants are told `DISCARDED`. Such launches are noted beside the socket, so the next agent knows them too. One whose migration had not ended is left alone until 3 s after `local.reattach_time`, since its source may call again.

**Failed attempt.** At first only the agent's memory had the launches, so a VMM that a daemon started across a restart waited as before. And the VMM of the packaged launcher was never known at all: it does not descend from `systemctl`, and is told no source. It is now known by its unit.

**Test.** tests/handover/test_launched.py. The unit is acted out by a preloaded library, not by systemd.
