# A move back failed while the VM's last VMM there was still exiting

**Fixed.** Cost: in that case `launcher.command` may be run twice for one move.

Suspected by the audit, from reading, and reproduced with a launcher that acts as `systemctl start` does.

**How it showed.** The move waited out `launcher.timeout`, and failed. The VM stayed. A large VM takes long to exit.

**Cause.** `systemctl start` does nothing to a unit that is still active, and exits with 0.

**Fix.** If such a VMM was there at the launch, the command has exited with 0, and no VMM has come 2 s after the old one has gone, the command is run once more.

**Test.** `test_a_launch_is_repeated_once_the_vms_last_vmm_has_exited`.
