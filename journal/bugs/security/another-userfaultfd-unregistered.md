# A failed move could end another userfaultfd's registration

**Fixed.** Cost: one more system call for each region when a VM stays.

Found by the audit, as a suspicion from reading. It says that Linux 6.7 to 6.16 do not check whose registration is ended, so that a failed move would break QEMU's background snapshot. The kernel at hand refuses the call, so only that refusal was seen.

**Cause.** A VM that stays has its memory unregistered, whoever had registered it, since a dead agent may have.

**Fix.** Each region is first registered, which every kernel refuses if another userfaultfd has it. Such a region is left alone.

**Test.** `WriteTrackerTest.LeavesTheRegistrationOfAnotherUserfaultfdAlone`.
