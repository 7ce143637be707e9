# A log that could not be written killed the VM

**Fixed.** Cost: a line that cannot be written is lost. A step of the adapter that finds no memory now waits for it.

Found by the audit, twice.

**How it showed.** Once virtlogd had restarted, or /var/log had been full for a moment, the next `virsh migrate` ended the domain on both hosts.
Under `pageferry run` with stderr on a full disk, a held `cont` aborted QEMU.

**Cause.** `fmt::print` throws when its write fails, and nothing caught that on the proxy's thread or on QEMU's main thread.

**Fix.** [safety.h](../../../src/vmm/qemu/hooks/safety.h) is now the only way to log, to start a thread and to enter a step. `say` is one `writev`, and allocates nothing.
Every thread of ours, each turn of the proxy and each of libvirt's commands runs under `catching`, so an exception fails one step and libvirt gets an answer.

Catching `bad_alloc` alone would have left a reply unread or a setting half made. So on our threads a failed allocation is repeated, by a new-handler that leaves
other threads as they were. The one large allocation, the device state, still fails the move. The hook that runs on a vCPU's thread allocates in the same way.

**Tests.** `test_a_domain_stays_and_moves_though_its_log_cannot_be_written_on_either_host` and `test_a_held_cont_does_not_kill_a_qemu_whose_log_is_full`
fail on the old code. `SafetyDeathTest.*` covers the three means. No test fails allocations inside a real QEMU.
