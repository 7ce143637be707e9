# A paused VM's bulk held up the faults of its own load

**Fixed.** Cost: none that the simulator shows. It [caused another bug](load-that-faults-starves-the-pause.md).

Found by ourselves, in a sweep of the simulator: "fault service" broke in 2 of 30,000 fresh seeds of `managers`, and in 1 of 10,000 of `changes`. That would have failed about one run of CI in four.

**Cause.** A paused VM that may not use postcopy takes turns with faults, so that another VM's storm cannot keep it paused. It also took turns with the pages that its own load waited for, and those took twice as long.
That began to show once a VM with a manager got [a second attempt](../libvirt/managed-vm-gets-no-second-attempt.md), in which all its memory is still to be sent.

**Fix.** Its bulk takes no such turns while it has faults of its own.

**Test.** Seed 361430577 of `managers`, in lab/seeds.txt. The other two pass too, and so did 60,000 fresh seeds of `managers` and 30,000 of `changes`.
