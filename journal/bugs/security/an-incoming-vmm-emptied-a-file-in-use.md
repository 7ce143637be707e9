# An incoming VMM emptied the file that the source was still sending

**Fixed.** Cost: one lock for each region. A VMM whose file is in use waits three seconds, and is then refused.

Found by an independent tester of the core. A VMM that keeps its memory in a named file was started as incoming at the source, on the same path, while the VM that had left was in postcopy.
`pageferry_attach()` emptied the file, the agent sent zeros, and both hosts said `completed` with 15 of 16 MiB wrong. The old VMM could even be dead, so that nothing seemed to use the file.

**Cause.** Only QEMU's adapter locked its files.

**Fix.** The library takes the file's `flock()`, or a lock on a range if the VM has only a part of the file. Both belong to the open file that the agent is sent, so they last for as long as either of them has the memory. A VMM that finds another's is refused.
The kernel cannot tell two VMs apart that are given the very same open file, and the library cannot stop a VMM that writes the file before it attaches. docs/vmm.md says to give each VM its own.

**Failed attempt.** The first cure used only locks on ranges, and went without one where the VMM's own `lockf()` was in the way. A second tester killed such a VMM, whose lock died with it, and got the wrong bytes again. That cure also kept a VMM from calling `lockf()` after attaching.
The second let go of the `flock()` after probing a file that is larger than its VM, and so undid the lock of QEMU's adapter. Its locks on ranges were shared too, so that a VM could still boot in such a file. A third tester found both.

**Test.** [test_named_files.py](../../../tests/service/test_named_files.py), with the old VMM alive and dead and with locks of its own, and a VM that comes back into its old file as the control.
