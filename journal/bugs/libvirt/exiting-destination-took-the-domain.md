# A destination that had been told to exit took the domain with it

**Fixed.** No cost.

Found by an independent tester.

**How it showed.** The destination's QEMU waited for slow storage to flush the fence's mark, and got SIGTERM or `virsh destroy`. It lived on until the flush had ended. The source then gave up its whole copy, and the move ended as `lost`, though the guest had never run at the destination. After SIGKILL the domain stayed.

**Cause.** After that wait the adapter noted that the guest would run, without asking whether QEMU had begun to exit.

**Fix.** It asks just before that note, and ends QEMU at once if so, which is the same as the SIGKILL. A signal that comes after the note is still the death of the VM's owner.

**Test.** `test_a_move_waits_for_the_flush_of_the_mark`, where QEMU is told to exit.
