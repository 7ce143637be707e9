# A restart of an agent whose disk hangs freezes its VMs in postcopy

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** An agent whose `state_dir` hangs goes on serving faults. On SIGTERM it stops serving them, but cannot exit, even by SIGKILL. No new agent starts, so its VMs in postcopy wait until the disk is back. Either end of a move shows it.

**Cause.** A thread of the agent saves recordings several times a second, and sleeps uninterruptibly in the frozen file system. The process therefore keeps `agent.lock` and its sockets.

**A fix to try.** On SIGTERM, go on serving until the disk has answered, or close the lock and the sockets before waiting for it. The second way must make sure that the old thread's late write cannot replace a file of the new agent. Neither helps after a bare SIGKILL, for which the writes would have to move into another process.

**Test.** [test_restart_on_a_hung_disk.py](../../../tests/service/test_restart_on_a_hung_disk.py) is expected to fail.
