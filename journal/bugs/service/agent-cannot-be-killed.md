# A VMM that held its file's lock kept the agent from being replaced

**Fixed.** Cost: a frame that turns small pages with data into holes starts a process, which took 0.11 ms in a small program on a busy machine. So does the end of each move at its source. The agent's sandbox has to allow `cachestat()`.

Found by the audit. A hostile VMM wrote to its memory's file from a page that it trapped itself, and so slept with the inode's lock while its VM moved. If the agent was then killed, it did not go, and no other could start. Guests in postcopy waited until that VMM let go. The same could be done with the ledger.

**Cause.** `fallocate` and `lseek` on that file sleep uninterruptibly, and one such thread keeps all of the process's descriptors open.

**Fix.** The agent makes neither call. It finds holes with `cachestat()`, which takes no lock. A short-lived child punches them, and keeps no descriptor but that VM's. So the agent dies when it is killed, and the next one serves the other VMs.
A punch that comes late would destroy what has arrived since. So the child holds a lock on the ledger, and the next agent turns that one VMM away until the child has gone. While a punch waits, the status says so.

**A bug of the fix.** An independent tester found that a discarded VM's memory was never freed if no process or descriptor could be had just then. That punch now needs no descriptor, and waits for a process.
Zeros that arrive during such a shortage are written, and do not become holes.

**Options that lost.** A thread with descriptors of its own frees the sockets, but systemd would not see the process end. Writing zeros in place of a punch breaks "zeros become holes". `mincore()` takes a swapped page for a hole.

**What is left.** The child shares the agent's memory, so one that outlives it keeps what that agent had mapped until the VMM lets go. An agent that waits for a child stops only when it is killed.
Without `cachestat()` the agent seeks as before. And a VMM that serves a file system of its own can hold the lock on its address space, which the calls of a userfaultfd take. That was not tried, and only a process for each VM would cure it. Pages in swap were not tried either.

**Test.** In [test_hostile_tenant.py](../../../tests/security/test_hostile_tenant.py): `test_a_vmm_that_holds_its_files_lock_cannot_keep_the_agent_from_restarting`, `test_no_call_that_waits_for_a_vmms_lock_keeps_the_agent_alive` and `test_a_hole_that_a_dead_agent_punches_late_takes_nothing_that_has_arrived_since`.
