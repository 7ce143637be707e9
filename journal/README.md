# The journal

Why pageferry is built as it is, with the figures and the wrong turns. A page tells what was known when it was written, and says at its top if its choice has since changed.
[The documents](../README.md) say what holds now.

## Ten decisions
| decision | its lesson |
| --- | --- |
| [Preemption](decisions/preemption.md) | A separate connection for faults gains nothing until the background copy is also kept out of the link's queue. [QEMU's `postcopy-preempt`](decisions/against-postcopy-preempt.md) has only the connection. |
| [Grants](decisions/grants.md) | Let the destination give each source a share of its link, and measure the link in one place. Nine controls that corrected each other did worse. |
| [The dirty log](decisions/dirty-log.md) | A database dirties every huge page, so only the VMM's log of 4 KiB blocks says what has changed, and the guest pays for each bit that is cleared. |
| [Deltas](decisions/deltas.md) | Sending the few hundred bytes of a row in place of its block lets precopy converge, and the cheapest fault is one that never comes. |
| [The direct path](decisions/direct-path.md) | Before you build a way round a lock, measure where the slowest requests wait. Ours waited in one overloaded connection. |
| [The ledger](decisions/ledger.md) | State that must outlive the agent belongs in memory that the VMM holds, since it then lasts exactly as long as the VM. |
| [The handover under libvirt](decisions/libvirt-handover.md) | libvirt acts on where it believes the VM to be, so the VM must change owner exactly when libvirt thinks that it does. |
| [The fence](decisions/fence.md) | Whether a VM has run elsewhere is a fact about its disks, so it has to be recorded on those disks. No protocol between two hosts can see a boot on a third. |
| [The rounds over vCPUs](decisions/vcpu-rounds.md) | With hundreds of vCPUs, most of QEMU's downtime goes on one thread waking each vCPU in turn, and not on the work that they do. |
| [One driver](decisions/one-driver.md) | A simulator is worth trusting only if it runs the very threads that ship, since a copy of them drifts from the original. |

## The rest
| | |
| --- | --- |
| [decisions](decisions/README.md) | Each design decision: the problem, every option with its figures, and the choice |
| [measurements](measurements/README.md) | Scorecards, comparisons, audits and checks of the promises, each on one commit. Begin with [where the time goes](measurements/where-the-time-goes.md) |
| [bugs](bugs/README.md) | Each bug: how it showed, its cause, its cure, what that cost, and its test |
| [replaced](replaced/README.md) | Designs that have made way for others |
| [words](words.md) | The words and the names of benchmarks that most pages use |

A patch beside a page is a path that was built and not taken. A patch that has been merged is deleted.

A new page gets a line in its folder's index, unless it is a bug's. `./dev journal` rewrites the tables of bugs, and checks all links.
