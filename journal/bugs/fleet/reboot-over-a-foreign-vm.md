# A reboot was granted over a VM that is neither libvirt's nor uses the library

**Fixed.** That holds for every VM that /proc shows to a user without privilege. Cost: the agent reads each thread's name every 5 s, and for each report while it is closed and seems empty, or has found such a one. Any local user who runs QEMU now holds a reboot up, and is named.

Found by reading. Shown with a plain QEMU, and with a script that only opens `/dev/kvm`: FleetLock answered 200 beside either.

**Cause.** The agent knew VMs only by libvirt's list and by the library's locks.

**Fix.** [ForeignVms](../../../src/agent/membership/foreign_vms.h) looks for the thread that KVM starts for each VM, and for those of QEMU, Firecracker, Cloud Hypervisor and crosvm. The report has each as a VM with an obstacle, so the last release's planner needs no change. Only QEMU's and KVM's own names were seen on real processes. The form of KVM's thread before Linux 6.13 has only a unit test.

**What was weighed.** A descriptor of KVM's would be proof, but only root may see it. To call the host `unaccounted` would also keep VMs from being sent there, and its claims from ending.

**Wrong guess.** At first the search came after the report had been dated. On a machine with thousands of threads each report was then late, a quick reboot passed for a crash, and `test_it_does_not_succeed_when_a_rollout_empties_the_host` failed.

**What it cannot see.** Processes behind `hidepid` or outside the agent's container, an unknown VMM that uses no KVM, has yet to run a vCPU or runs under `nx_huge_pages=never`, and a VM that starts after the grant.

**Tests.** [test_foreign_vms.py](../../../tests/fleet/test_foreign_vms.py) and `Foreigners.*`.
