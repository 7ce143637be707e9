# A VMM that kept its memory's file busy as it attached froze the agent

**Partly fixed.** Cost: each VMM with huge pages starts a short-lived process as it attaches. One that keeps its file's lock busy for over 20 ms, five times in a row, is turned away and has to attach again.

Found by an independent tester, who tried to break [the cure for an agent that could not be killed](../service/agent-cannot-be-killed.md). A thousand threads of a VMM kept allocating and freeing its own 256 MiB of huge pages while it attached. Another VM's postcopy stood still for 15 s, and the agent outlived `SIGKILL` by as long.

**Cause.** `mmap` of huge pages takes the file's lock while it has the agent's address space locked, and every thread that needs memory waits. On small pages it takes the lock on the file's list of mappings: with 3.6 million of those, each attach stopped another VM for 0.9 to 1.4 s.

**Fix.** A child process first waits for the lock on a file of huge pages, until it can be had at once, [several times in a row](../fleet/busy-lock-taken-for-free.md). So a VMM that is busy with its memory, for whatever reason, holds up only itself.

**What is left.** A hostile VMM can begin between that look and the `mmap`, and small pages have no such look, since their lock can be held for ever and callers would pile up. No byte is lost either way.
Only the process itself can map a file into its address space, so a child cannot do it, and hugetlbfs has neither a seal nor a mark against allocating. The whole cure is a process for each VM's memory, which is another design.

**Two attempts at the rest.** Another VM was in postcopy, with 200 faults a second, while the VMM won that race for 8 s. Each row is of two runs at either end, but the last of one.

| | that VM's slowest fault | why it was not kept |
| --- | --- | --- |
| As it is | 5.8 to 8.2 s | |
| Map without the lock on the list of VMMs | 1.2 to 8.4 s | The lanes themselves wait for the address space: in `madvise`, in `mprotect` under `malloc`, and in page faults |
| Map no new VMM while a VM is past its pause | 8 and 11 ms | An honest VMM is turned away too, for as long as any postcopy lasts, which on a drain's destination is always. And one that brings a ledger has to be mapped all the same |

**Test.** `test_a_vmm_that_keeps_its_huge_pages_locked_as_it_attaches_stops_nobody_else`.
`test_a_vmm_that_locks_its_huge_pages_just_as_they_are_mapped_stops_nobody_else` is expected to fail. It repeats the `mmap` until the VMM has won the race, and looks at what the threads wait for, so it fails in every run.
