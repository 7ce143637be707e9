# What was only suspected

The audit and the independent testers left suspicions that came from reading alone. These are those about QEMU, the library, the packages and one host's answers.

| suspicion | verdict |
| --- | --- |
| `hv-balloon`, and block drivers that reach guest memory, are not refused | So, and [mended](../bugs/qemu/hv-balloon-and-block-drivers.md) |
| `megasas` writes unmarked | [The log is no longer believed](../bugs/qemu/dirty-log-believed-for-any-device.md) with such a device |
| A failed move breaks a background snapshot on older kernels | [Mended](../bugs/security/another-userfaultfd-unregistered.md) |
| `cache=unsafe` is not refused | So, and [mended](../bugs/qemu/cache-unsafe-not-refused.md) |
| A thread that cannot be had ends a domain that arrives natively | So, and [mended](../bugs/libvirt/no-thread-killed-a-domain.md) |
| A QEMU that lacks a symbol moves in the clear | So, and [mended](../bugs/security/cleartext-by-missing-symbol.md) |
| In a cut, a destination that waits for a page keeps the disks from a source that resumes | No longer so. It [takes them only after the handover](../bugs/libvirt/claim-wrote-the-disks.md), when no timeout resumes the source: `test_a_destination_that_never_gets_the_domain_writes_nothing_to_its_disk` |
| `-run-with` is not refused on QEMU 10 | So, and [mended](../bugs/qemu/run-with-not-refused.md) |
| `yank` of the adapter's monitor, or a dump, leaves the VM stopped after a switchover | A dump is refused then. `yank` is not, since it may be the only way out of a hung NBD disk. By reading, the status then says that the VM stands still, and `cont` runs it |
| A guest that powers itself off in postcopy is called `lost` | So, and not changed. The agent knows only that its VMM exited before all memory had arrived, and gives that as the reason |
| `status` says `comparing` after a restart in postcopy | That is true of all that is left, and [documented](../../docs/architecture.md) |
| An export at a waiting destination takes the disks | Not once it waits, but [while it starts](../bugs/qemu/early-export-lost-writes.md). Mended |
| A pivot after `block-commit` gets past the comparison of the disks | Not so: `test_no_vm_moves_onto_an_overlay_that_was_committed_in_precopy` |
| A disk that is swapped in its slot does | Not so: `test_nor_onto_a_disk_that_was_swapped_back`. But [two that change slots](../bugs/qemu/disks-changed-places.md) did. Mended |
| A second QEMU writes its ROMs into a memory file in use | So, and [mended](../bugs/qemu/second-qemu-wrote-a-memory-file.md) |
| A detach in precopy calls neither `stop` nor `lift` | Not so: `SourceTest.ADetachInPrecopyStopsTheLogAndLiftsTheThrottle` |
| `Detach` can be lost | So, and [mended](../bugs/ownership/detach-on-a-broken-connection.md) |
| A watch exits with 15 on an early deadline | So, and [mended](../bugs/fleet/watch-gave-up-on-an-early-deadline.md) |
| A move back fails while the last QEMU is exiting | So, and [mended](../bugs/ownership/move-back-while-the-last-vmm-exits.md) |
| A slow name server delays a restart | So, and [mended](../bugs/service/name-server-held-a-restart-up.md) |
| After a restart, a cap's deadline is said to have passed "in the first pass" | So, by reading. The reason now says "since the agent started", which no test checks. The deadline counts from the move's start, as documented |
| A vCPU once waited for a minute on 1 GiB pages | Not tried again. The audit did not see it in about 100 moves |
| A failed `mprotect` ends the agent, and a failed `madvise` a VMM that is lent pages | Only with injected errors. By reading, neither call splits a mapping or allocates, and no real cause is known. Not changed |
| A pass after a cut may look short, and allow a pause that is too long | Not tried again. The tester's one case did not show it |

Two older holes had been mended by reading, and now have tests. [Write tracking is not believed unasked](../bugs/fleet/write-tracking-believed-unasked.md), and tests/qemu/test_qemu_log_races.py has a `loadvm` that races the log's start, and backends that were left unmigratable.
