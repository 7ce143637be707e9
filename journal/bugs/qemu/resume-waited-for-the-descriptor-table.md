# A guest stood still for up to 46 ms after QEMU had reported that it runs

**Fixed.** Found by our benchmark, and listed by an independent test.

**How it showed.** PostgreSQL's outside client saw a longest gap of 224 ms under pageferry, and 165 under QEMU's own postcopy: `./dev bench libvirt --postgresql`.
The pauses differed by only 8 ms, so the rest had been put down to TCG's translating the guest's code anew.

**The cause.** A profile showed the destination's vCPUs idle for 35 ms after QEMU's `RESUME`, and its main thread idle too. A record of context switches gave that thread's stack:
`eventfd2`, `alloc_fd`, `expand_files`, `synchronize_rcu`. QEMU opens an eventfd for each virtio queue as it resumes a VM, before it wakes the vCPUs.
With our 16 userfaultfds and our other descriptors open too, one of those did not fit the process's table. In a process with threads, the kernel waits for an RCU grace period as it doubles that table.
In eight moves, 6 to 46 ms passed between the start of the resume and QEMU's answer to `cont`. Neither `explain` nor the benchmark's pause counted that time, since both end at QEMU's report.

The agent had met the same wait, and already grew its own table as it started.

**The fix.** The adapter grows the table to 16,384 entries before QEMU starts its first thread, when that needs no wait. The daemons use the same function. It costs each process 130 KiB of the kernel's memory.
A VMM of another kind gets no such help from libpageferry, which is attached only after the VMM has started its threads.

**What it gained.** Those 6 to 46 ms became 0.5 to 0.8, on the same shared machine. [The gaps on a quiet machine](../../measurements/pause-under-qemu-after-fa98b1fa.md#postgresqls-longest-gap) are now 156 ms against QEMU's 194.

**The tests.** `test_qemu_need_not_grow_its_table_of_descriptors_as_the_vm_resumes`, its twin for a domain, and `DescriptorTable` in `os_test`.

**Wrong guesses.** That the source's audit took the vCPUs' cores: it ran in just those 35 ms, by coincidence. And that the time went on faults, or on announcing the guest's address.
