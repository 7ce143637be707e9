# A move during a block job left zeros on the disk, or crashed QEMU

**Fixed.** Cost: a VM cannot move until its job has ended, and finds that out only at the pause.

Found by the audit.

**How it showed.** A `block-stream` that met a switchover skipped what it should have copied, and then dropped the base image. A mirror aborted the source's QEMU.

**Cause.** QEMU's migration makes the disks inactive, and its jobs go on regardless. The adapter did not look for them.

**Fix.** The pause first disables every command that starts a job, in QMP and the human monitor, and then fails if `query-jobs` lists one that has not concluded.
Under libvirt a mirror is allowed, since that is how it copies disks along, and it ends those itself before QEMU lets go of them.

**Tests.** `test_a_vm_stays_during_a_block_job_and_moves_after_it`, `test_no_job_overlay_or_device_gets_into_a_switchover`.
