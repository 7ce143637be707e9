# Any local user could keep a host from being rebooted

**Partly fixed.** Cost: while there is a lock that belongs to no attached VMM, the agent reads /proc for each report. A VM is no longer seen if no agent of this version has had it attached, and its VMM has forked away from the library's threads, under a name that no VMM had before.

Found by the audit.

**How it showed.** One read lock on a directory above the agent's socket passed for a VMM that is not attached. The host got no turn to reboot, and `abandon` was refused for a move whose VMM had gone.

**Cause.** VMMs lock directories that everyone can open, and the kernel names no owner for a lock of this kind.

**Fix.** Such a lock counts only while [a process lives that could be a VMM](../../../docs/ownership.md#the-boot-guard). The agent has no privilege, so it goes by what anyone can read: users, groups and the names of threads. Every version of the library has had the thread that it looks for. Where it cannot see every process, or anyone may make a userfaultfd, it errs as before.

**Tests.** `test_a_local_user_cannot_keep_an_empty_host_from_rebooting`, [test_unattached_vmms.py](../../../tests/fleet/test_unattached_vmms.py), whose stranger copies a VMM's lock, thread and ledger exactly, and `CensusTest`.

**Not chosen.** A file that only the listed users can open would not be locked by VMMs that run already. Passing over locks of another shape would have satisfied the first test, and stopped nobody.

**Failed attempts.** At first a process's locks were compared only by their offsets. Those are the same for every socket named `vmm.sock`, so other hosts' VMMs on the test machine were blamed.
And any process of a user who may not run VMs was passed over. But a VMM can boot its VM as root, unseen, and then become such a user, and its host was granted a reboot. Found by an independent tester of the fleet's fixes.
Then that held only for a process that began while an agent was up, which a VMM would have had to ask. But nobody is asked at a former or a mistyped socket, and an independent tester of the operator's side had a reboot granted over such a VM.

**Would a helper with root's rights tell them apart?** A userfaultfd's inode belongs to the user who made it, which seemed a trace that a stranger cannot forge. We compared three processes of one user:

| how it got its userfaultfd | the inode's owner |
| --- | --- |
| Made as root, which it then gave up | root |
| Made from a `/dev/userfaultfd` that root had opened for it, as a jailer may | the user |
| A stranger's, with `UFFD_USER_MODE_ONLY` | the user |

Their links and `fdinfo` are the same, and a user without privilege can read none of them. So even root cannot tell the second from the third by these, and would grant a reboot over a VM.

**An attempt by the login's user.** `/proc/PID/loginuid` can be read by anyone, and a user cannot change it. So we passed over a process that runs as the user who logged in, if that user may not run VMs.

| the process | the reboot |
| --- | --- |
| A stranger who has logged in | Granted, as it should be |
| A stranger without a login, as a daemon's account is | Still held up |
| A real VMM that booted its VM as root while the agent was down, then became the user who had logged in, and stalled | **Granted, over the VM** |

The last is what `sudo` and QEMU's `-runas` make, so it was undone. A lock on `/dev/userfaultfd` is a trace that no stranger could forge, but the last release's library takes none, so a stranger would pose as that.

**What remains.** A stranger who copies a VMM's thread holds the reboot up, and `pageferry hosts` names the process. If it began while the agent was down, it also passes for a VMM on the host itself, as for a shutdown.
All that an agent without privilege can read of it is the same as for a VMM that has given up root, or can be made so, and a library that runs already leaves no other trace. Ending the VM would be worse, so that part of the fix was undone.
`test_no_reboot_is_granted_over_what_may_have_booted_unseen_and_then_given_up_root` shows the loss.
`test_a_stranger_who_poses_as_a_vmm_cannot_keep_a_host_from_rebooting` and `test_a_stranger_who_starts_while_the_agent_is_down_cannot_pass_for_a_vmm` are expected to fail.
