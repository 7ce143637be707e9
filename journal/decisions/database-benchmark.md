# Measuring a database on real vCPUs

**Problem.** Our figures were fault times of threads that pose as vCPUs, or of Linux under TCG. Neither shows what a
customer sees, and neither has KVM's costs: a fault p99 of 7 ms hid that a database stood almost still for 2 s.

**Options.** Run a database under Linux under TCG; under Linux under KVM; in threads of the lab's stand-in VMM; or with
no kernel, in user mode under KVM.

**Choice.** The last. Debian's SQLite runs on stock QEMU, so QEMU's own precopy and postcopy can move the very same
guest. [The lab's page](../../lab/database/README.md) says how to run it.

## The guest
| option | why not, or why |
| --- | --- |
| Linux under TCG | Too slow to dirty memory as a real database does, and it has neither KVM's log nor its mappings |
| Linux under KVM | Our machines are VMs whose KVM emulates a guest's kernel, 3,000 times slower than native. Linux does not boot |
| Threads in the stand-in VMM | No KVM, and QEMU cannot move it |
| User mode under KVM | Native speed: 2.36 million transactions a second on 12 vCPUs, with skewed keys. It needs 100 lines to boot and 200 of C library |

An earlier trial had found that one global mutex in Debian's build of SQLite is taken at every commit, and that the
layout of memory decides the result: with each database in one range, QEMU's postcopy, which goes in address order,
frees some vCPUs early. So the mutex is stubbed out, and the databases are scattered.

qboot is the firmware. Under KVM it reached our code in 0.11 s, and SeaBIOS in 1.9 s. Huge pages are reserved once for
all runs of a case. A run then takes 11 s more than its move.

## The check
Sums of balances, as in TPC-B, say nothing of text, which is most of the bytes. A second copy of the rows would double
the memory, and replaying the transactions would take as long as the run. So the guest keeps a sum of hashes of all
values, and each transaction takes out what it *read* and puts in what it wrote. A wrong read then stays in the sum,
even if the row is rewritten before the check. Tests change one letter, put back one old block, and damage a header that
only `integrity_check` reads.

## The clock
The guest counts in windows of its own TSC. Our KVM lets that run through the pause, but most hosts stop it, which would
hide the blackout. So the harness compares it with its own clock before and after the move, and puts back what is
missing. With no move the two differed by 2 µs after 13 s. The correction has a test of its own, but has not met such a
KVM.

## The noise
We expected throughput to drift, since rewritten text splits the pages of a freshly packed database: 2 GiB grew by 14%
in 12 s. It hardly does. Those 12 seconds had between 739,000 and 767,000 transactions each, on 4 vCPUs. At full size,
two runs with no move had no slow window, and the work lost (`lost_s`) was within 0.05 s of zero.

Other work on the machine is another matter. With compilers running, normal throughput was anywhere from 0.22 to 2.1
million, and one run "lost" minus 31 s. Every run therefore shows its normal rate.

## What it does not show
- The guest has no kernel, so no page cache, timers or devices. It writes no log to a disk.
- Our KVM has shadow page tables. A trap for the dirty log costs more than with EPT and PML, so all migrations that use
  the log slow the guest more than they would on a real host.
- `fault_p99_ms` is the agent's own figure. The guest times whole transactions.
