# An incoming VMM emptied the file that the source was still sending

**Fixed.** Cost: one lock for each region. An incoming VMM whose file is in use waits a second before it is refused.

Found by an independent tester of the core. A VMM that keeps its memory in a named file was started as incoming at the source, on the same path, while the VM that had left was in postcopy.
`pageferry_attach()` emptied the file, the agent sent zeros, and both hosts said `completed` with 15 of 16 MiB wrong. The old VMM could even be dead, so that nothing seemed to use the file.

**Cause.** Only QEMU's adapter locked its files.

**Fix.** The library takes a shared lock for each region, on the open file that the agent is sent. So the lock lasts for as long as either of them has the memory. An incoming VM is refused if it finds another's.
The kernel cannot tell two VMs apart that are given the very same open file, and the library cannot stop a VMM that writes the file before it attaches. docs/vmm.md says to give each VM its own.

**Test.** [test_named_files.py](../tests/test_named_files.py), with the old VMM alive and dead, and a VM that comes back into its old file as the control.
