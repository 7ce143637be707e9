# A reboot was granted over a VM that /proc hid from the agent

**Fixed.** Cost: under `hidepid`, or in a PID namespace of its own, an agent's host is neither drained nor rebooted until that is changed.

**How it showed.** /proc is mounted with `hidepid`, and a QEMU runs that is neither libvirt's nor uses the library. The drain ends with 0, and FleetLock answers 200.

**Cause.** `ForeignVms` took a process that it could not see or read for no VM.

**Fix.** It first checks that it can read process 1, and that it is in the first PID namespace. Otherwise it lists "any VM", with the reason and the remedy: the group in the mount's `gid=`. `pageferry check` warns of the same. A host with its own `boot_id_file` may be a namespace, as the lab's are.

**What was weighed.** KVM's module count would tell of hidden VMs without /proc, but not of TCG, nor which of them are known.

**Test.** `test_no_reboot_is_granted_while_proc_hides_processes`, which also follows the remedy to a grant.
