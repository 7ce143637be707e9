# A move aborted a QEMU that could start no more threads

**Fixed.** Cost: a VM stays unless its QEMU has room for four more threads. They are started before each pause, while the guest still runs.

Found by an independent tester.

**How it showed.** A QEMU at its limit ran well, and died in the pause with "qemu_thread_create: Resource temporarily unavailable". The VM was lost.

**Cause.** The save is a migration, for which QEMU starts a thread, or else aborts.

**Fix.** The adapter first starts threads of its own, for that one and for the workers that flush disks, and waits until the kernel has let them go. If it cannot, the move fails.
That is not checked sooner, since under libvirt a refusal there may lead to QEMU's own migration, which would abort.

**What is left.** The room cannot be kept. Another process under the same limit could take it in those milliseconds.

**Test.** `test_a_vm_stays_while_its_qemu_can_start_no_thread`.
