# QEMU 10's `-run-with user=` and `chroot=` were not refused

**Fixed.** Cost: none.

Found by the audit. They ended in a misleading error, and not in the refusal that `-runas` and `-chroot` get, whose place they have taken. They now get the same.

**Test.** `Hazards.AreFoundInEverySpelling`.
