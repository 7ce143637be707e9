# Power cuts on separate machines

## The question
**Do moves and a rollout keep their promises when hosts lose power, with unsynced disks, across separate kernels and clocks?**

One machine cannot answer it.

| on one machine | so it cannot show |
| --- | --- |
| A killed agent leaves its writes in the page cache, and an "old disk" is a copy that the test has made | Whether each `fsync` is where it has to be: for endings, grants, witnesses' copies and etcd |
| A killed process closes its connections | A peer that goes without a word, and comes back with none of its sockets |
| All hosts have one wall clock, which no test may set | Whether a clock that is stepped in a move or a rollout changes an answer |
| All hosts have one kernel, with one table of locks and one /proc | Whether the fence on RBD and `virsh migrate` hold with nothing shared but the network |

The [last runs on several machines](fleet-evidence.md#on-separate-machines) are over a thousand commits old. They had
no QEMU, libvirt, fence or stepped clock, and [two power cuts](audit.md#between-separate-machines), made by hand.

## The smallest runs that answer it
1. **A rollout, on twelve machines.** Eight are hosts, since a cell has five witnesses and must be able to replace some. Three have etcd and the planners. One has the operator and the records, and never fails.
2. **`virsh migrate` of PostgreSQL on RBD, on four.** Three are hosts. One has Ceph, the client, the operator and the records.

Both draw power cuts, partitions in one direction and in both, delay, loss, stepped clocks and emptied disks. Neither gives a figure of speed.
