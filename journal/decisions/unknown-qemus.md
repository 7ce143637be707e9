# An unknown QEMU's dirty log is tried in another process, and then verified

**Problem.** The adapter reads QEMU's bitmap where it lies, so it used the log only on versions whose source had been read. Each other version had all memory compared in every pass, and gave no evidence for listing it.

| where the layout is tested | for | against |
| --- | --- | --- |
| In the VM's own QEMU, before the guest runs | No other process | A pointer that has moved crashes that QEMU, and one that we cannot work with must still boot its VMs. A destination's memory must not be touched |
| There, as the log starts | Nothing at boot | The same crash, with a running guest |
| **In a child, on an empty machine** | A crash costs nothing, and `pageferry check` had that trial already | Each start of an unknown QEMU waits for it |

Only the last was built. The adapter starts it before QEMU's `main()`, since libvirt's sandbox allows no child later. It writes one byte as a device would, and wants just that bit, both in place and from QEMU's own snapshot, and none afterwards.

That shows the names, the layout and the flag. It cannot show that vCPUs are trapped again, or that devices mark what they write. So each move of such a VM verifies.

**Who makes sure of that.** A flag for the agent was not enough, since an older agent would pass over it and believe the log. So the library starts such a log only once the agent has said that this migration's ledger verifies.
The agent learns that it should from the verdict, or from the manager's orders. If either word is lost, the move does without the log.

**What it gains** is precopy by the log, and a count of missed blocks from real VMs. It does not shorten postcopy, since all memory is still compared after the pause. So the verdict is `postcopy only`. No speed was measured.
