# A vendor's dirty log is tried in another process, and then verified

**Problem.** The adapter reads QEMU's bitmap where it lies, so it used the log only on builds whose source had been read. A build that was labelled as Ubuntu's had no log, gave no evidence for trusting it, and had no way to be trusted.
Its plain move failed. With `--postcopy` and no order, a guest of 4 GiB had not moved after 36,563 passes, since comparing it never fitted a downtime of 50 ms.

| where the layout is tested | for | against |
| --- | --- | --- |
| In the VM's own QEMU, before the guest runs | No other process | A pointer that has moved crashes that QEMU, and one that we cannot work with must still boot its VMs. A destination's memory must not be touched |
| There, as the log starts | Nothing at boot | The same crash, with a running guest |
| **In a child, on an empty machine** | A crash costs nothing, and `pageferry check` had that trial already | Each start of an unknown QEMU waits for it |

Only the last was built. The adapter starts it before QEMU's `main()`, since libvirt's sandbox allows no child later. It writes in the two ways that devices do, by a copy and through a mapping, and wants just those two bits, both in place and from QEMU's own snapshot, and none afterwards.

That shows the names, the layout and the flag. It cannot show that vCPUs are trapped again, or that each device uses those ways. So each move of such a VM verifies, until an operator lists the build.

| question | choice | the other, and why not |
| --- | --- | --- |
| Who makes sure that the move verifies | The adapter starts such a log only if a word in the ledger says so | A flag for the agent is not enough: an older agent would pass over it, and believe the log. An earlier design had a new message, and a flag that was fixed at the attach, so trust could not come to a running VM |
| What an operator trusts | One build, by its whole label | By major and minor version, the next vendor's patch or snapshot would be believed unseen |
| A domain's move without `--postcopy` | [QEMU's own migration](qemus-mover-under-a-key.md) | Verifying would be in its pause |

**What it gains** before trust is precopy by the log, and a count of missed blocks from real VMs. It does not shorten postcopy, since all memory is still compared after the pause. No speed was measured.
