# What a reboot and a new planner may rest on

**Problem.** An independent audit got a reboot granted to a host with a running VM, and a VM sent to a host that had
been granted a reboot. Both decisions took a missing record for proof: a list of VMMs that had not been written, and a
grant that nobody remembered. The documents also admitted that a confirmed change to the *intent*, which is what
operators have asked for, could be lost silently.

**Options.** Find a host's VMMs by a list, files, sockets or locks. Keep a grant in etcd alone, or on the host too. Let
a planner that may have an old intent go on, or stop it.

**Choice.** File locks let the kernel say whether a host has VMMs. Each host keeps its own grant. A planner that cannot
prove that it has the latest intent stops. The options were weighed on paper, and only the chosen ones built.

Four tests with real processes came first. On the old build two were granted a reboot (HTTP 200) where they must not be,
one was offered the granted host as a destination, and in one the planner took an order on a restored etcd.

## Finding a VMM that is not attached
It may be stopped, may belong to another user, and may have booted while there was no agent.

| option | why not |
| --- | --- |
| The agent's list, with failed writes checked | An emptied disk looks like a host that never had a VM, and a VM that boots with no agent is on no list |
| A file that each VMM writes under `/run` | It needs space and a directory that all may write to, and vanishes with that directory |
| An abstract socket | It cannot be seen from another network namespace, where containers put their VMMs |
| A lock on the VMM's own memfd, found in `/proc/locks` | That file is read in pieces, and can skip a line when another lock goes meanwhile |
| Searching `/proc` for userfaultfds | The agent is not root |
| A lock on the directory of the agent's socket alone | If the directory is made anew, the lock is on one that nobody can open |
| **A read lock on each directory of the socket's path** | Chosen. It needs no more than the right to read one of them |

The offset of the locked byte identifies the VMM. Its pid was my first thought, but in containers every VMM has the same
one. So it is the inode number of its userfaultfd, which is known to both ends already, and cannot be claimed by another
VMM.

The agent used to send the planner no report while a VMM was missing. It now reports, and says what is missing, so the
host's other VMs can be drained and the operator is told why it is not rebooted.

## The grant
A file alone does not do, since a disk can come back old or empty. So an agent of a fleet also accepts no VM after it
starts, until a planner has told it that it is in service. The price is that a host whose agent restarts takes no VM
while its cell has no planner. Arriving migrations are told to try again and not refused, so a quick restart fails none.

## The intent
A few hosts of a cell, the *witnesses*, keep each version of the intent, in case etcd loses it.
[The first design](fleet-state-and-fencing.md) would not wait for named witnesses, because "three dead hosts would stop
a cell whose etcd is sound". That is still so, but a stop that one command ends is better than a silent loss, and agents
now need a disk for their grants anyway.

| how many witnesses | to confirm a change | for a new planner to start deciding | in a cell of two, when one host dies |
| --- | --- | --- | --- |
| A majority to confirm, and the rest plus one to start | 3 of 5, 2 of 2 | 3 of 5, 1 of 2 | Nothing can be confirmed, not even that witness's replacement |
| **Half to confirm, and more than half to start** | 3 of 5, 1 of 2 | 3 of 5, 2 of 2 | The planner drops it after 3 s. Only a failover before that stops the cell |

Two sets that confirm changes need not overlap, since the lease, and a new planner's wait before it decides, already
keep planners apart.

A new cell looks exactly like one whose etcd and disks are all empty, so an operator has to start it too, with
`accept-intent`. What no design can see is an old etcd together with old disks on all the witnesses that are heard. That
shows only when another host brings the change, and then stops the cell.

## Evidence
The fleet's random fault test, `./dev chaos fleet`, now also stalls all VMMs of a draining host while its agent restarts
on an emptied or a full disk. With the agent's check for locks taken out, seed 1 rebooted a host with three running VMs,
so the test can fail. Each run had 20 hosts and 54 VMs, on a busy machine.

| run | faults | of them of the new kind | result |
| --- | --- | --- | --- |
| seeds 1 and 2 | 25, 14 | 4, 3 | No promise was broken |
| `--audit`, seed 1 | 23 | 3 | **Failed**: one host was never rebooted |
| after the fix, `--audit`, seeds 1 to 3 | 11, 14, 13 | 2 each | All 15 checks held |
| after the fix, seeds 3 and 4 | 16, 14 | 3, 2 | No promise was broken |

In the one that failed, two moves had ended while the host's disk was full. Its next agent listed them as under way for
ever, and the planner rightly granted nothing. A loss of power would have done the same. The locks prove that no VMM
will come back for such a move, so the agent now reports it as over, with an unknown outcome. The test's own record of
that run had also lost those two endings, since it asked the hosts only at the end. It now asks before each disk is
spoilt as well.

No cell stopped in those after the fix, apart from waiting for its first `accept-intent`. With 500 simulated hosts all
were drained at 42.5 moves a second, with a failover of 10.7 s and 1,475 writes to etcd. Before, it was 43, 10.5 s and
1,390.

Three bugs were planted in the rules for witnesses. The random test caught too small a quorum, and a directed one an
emptied disk that still counted. Nothing caught leaving out the former witnesses, until a test was written for it.
