# What a reboot and a new planner may rest on

An independent audit got a reboot granted to a host with a running VM, and a VM sent to a host that held a
grant. Both rested on an absence: a list of VMMs that had not been written, and a grant that nobody
remembered. The documents also admitted that a confirmed change to the intent could be lost without a
word. Now the kernel says whether a host has VMMs, each host keeps its own grant, and a planner that cannot
prove that it has the latest intent stops. The options were weighed on paper, and only the chosen ones built.

Four tests with real processes came first. On the old build two got a 200 where they must not, one was
offered the granted host as a destination, and in one the planner took an order on a restored etcd.

## Finding a VMM that is not attached
It may be stopped, may belong to another user, and may have booted while there was no agent.

| option | why not |
| --- | --- |
| The agent's list, with failed writes checked | An emptied disk looks like a host that never had a VM, and a VM that boots alone is on no list |
| A file that each VMM writes under `/run` | It needs space and a directory that all may write to, and goes with that directory |
| An abstract socket | It cannot be seen from another network namespace, where containers put their VMMs |
| A lock on the VMM's own memfd, found in `/proc/locks` | That file is read in pieces, and can skip a line when another lock goes meanwhile |
| Searching `/proc` for userfaultfds | The agent is not root |
| A lock on the socket's directory alone | If the directory is made anew, the lock is on one that nobody can open |
| **A read lock on each directory of the socket's path** | Chosen. It needs no more than the right to read one of them |

The byte that is locked names the VMM. Its pid was my first thought, but in containers every VMM has the
same one. The inode of its userfaultfd is known to both ends already, and cannot be claimed by another VMM.

The agent used to stay silent while a VMM was missing. It now reports, and says what is missing, so the
host's other VMs can be drained and the operator is told why it is not rebooted.

## The grant
A file alone does not do, since a disk can come back old or empty. So an agent of a fleet also starts with
its door shut, until a planner opens it. The price is that a host whose agent restarts takes no VM while its cell
has no planner. Arriving migrations are told to try again and not refused, so a quick restart fails none.

## The intent
[The first design](fleet-state-and-fencing.md) turned down named witnesses, because "three dead hosts would
stop a cell whose etcd is sound". That is still so, but a stop that one command ends is better than a silent
loss, and agents now need a disk for their grants anyway.

| of n witnesses | to confirm | to take office | in a cell of two, when one host dies |
| --- | --- | --- | --- |
| Most, and the rest plus one | 3 of 5, 2 of 2 | 3 of 5, 1 of 2 | Nothing can be confirmed, not even its replacement |
| **Half, and more than half** | 3 of 5, 1 of 2 | 3 of 5, 2 of 2 | The planner drops it after 3 s. Only a failover before that stops the cell |

Two confirming sets need not overlap, since the lease and the roll call already keep planners apart.

A new cell looks exactly like one whose etcd and disks are all empty, so it too needs `accept-intent`.
What no design can see is an old etcd together with old disks on all the witnesses that are heard. That shows
only when another host brings the change, and then stops the cell.

## Evidence
The fleet's chaos now also stalls all VMMs of a draining host while its agent restarts on an emptied or a
full disk. With the test for locks taken out, seed 1 rebooted a host with three running VMs, so it can tell.
Each run had 20 hosts and 54 VMs, on a busy machine.

| run | faults | of them new | result |
| --- | --- | --- | --- |
| seeds 1 and 2 | 25, 14 | 4, 3 | No promise was broken |
| `--audit`, seed 1 | 23 | 3 | **Failed**: one host was never rebooted |
| after the fix, `--audit`, seeds 1 to 3 | 11, 14, 13 | 2 each | All 15 checks held |
| after the fix, seeds 3 and 4 | 16, 14 | 3, 2 | No promise was broken |

In the one that failed, two moves had ended while the host's disk was full. Its next agent listed them as
under way for ever, and the planner rightly granted nothing. A loss of power would have done the same. The
locks prove that no VMM will come back for such a move, so the agent now reports it as over, with an unknown
outcome. That run's record had also lost those two endings, since it asked the hosts only at the end. It now
asks before each disk is spoilt as well.

No cell stopped in those after the fix, apart from waiting for its first `accept-intent`. With 500 simulated
hosts all were drained at 42.5 moves a second, with a failover of 10.7 s and 1,475 writes to etcd. Before, it
was 43, 10.5 s and 1,390.

Three bugs were planted in the rules for witnesses. The random test caught too small a quorum, and a
directed one an emptied disk that still counted. Nothing caught leaving out the former witnesses, until a
test was written for it.
