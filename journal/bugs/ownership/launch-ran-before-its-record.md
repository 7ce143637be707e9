# A restarted agent launched a second VMM beside one that it had not recorded

**Fixed.**

`test_nothing_is_launched_beside_a_vmm_that_still_starts` failed once, at a load of 130. The launcher's notes had just been moved to `LinkStore`, which was our first suspect, but that change touches no step of this.

A launch has two records: a note that a VMM is awaited, which is written first, and a file that names the process, which can only be written once there is one. `posix_spawn()` returns after the command has begun. An agent that died between the two left a launcher running that the next agent did not know, so that one launched again. Only one VMM can get the VM, so nothing ran twice. But the two take each other's sockets and memory.

80 runs of that test on two crowded cores did not show it, and the log of the failure is lost. So this cause is inferred. An agent that is killed as `posix_spawnp()` returns shows the same failure at once: `test_an_agent_that_dies_before_it_has_recorded_a_launch_leaves_one_vmm`.

The process now begins as a shell that reads a line from a pipe, and then executes the command. The agent writes that line after the record. If it dies first, the pipe closes and the shell exits.

| not chosen | why |
| --- | --- |
| `fork()`, and a wait in the child | It copies the page tables of an agent that maps whole VMs |
| The child of a `vfork()` writes the record | It would run our code in the memory of an agent that may die holding a lock |
| The next agent searches `/proc` for the variables of a launch | A launcher may change them, and its user |
