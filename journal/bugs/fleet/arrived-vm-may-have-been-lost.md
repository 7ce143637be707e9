# A fleet said that a VM may have been lost, though it had arrived

**Fixed.** Cost: `libvirt.migrate_command` runs under a shell, with two more files beside the sockets. If a signal kills it, the reason gives the shell's status, such as 137.

Found by an independent tester of the fleet, in two ways. Both were the price of taking [only proof](later-boot-erases-a-loss.md) for an arrival. Nothing was lost.

**After QEMU's own migration.** The source's agent restarted while `libvirt.migrate_command` ran. Only a parent hears an exit status, so the next agent said `unknown`, and the rollout paused with `may have lost the VM`.

A shell now runs the command, and leaves a note if it has succeeded and the domain is gone at that moment. That is just what an agent goes by that has not restarted.
The note does not count once pageferry has offered the domain, since libvirt is done with a paused one before the agents are.

**After a move to [another name](move-to-another-name-had-no-claim.md).** A VM was moved by hand to a second name of its destination. It arrived between two planners, and the source lost its disk. `drain` exited with 13, since the claim named no host of the cell.

The planner now takes the word of a host whose certificate has that name, for a move of that very id.

**Wrong guess.** We had meant to take any host's word for that id. But the claim has a digest of 32 bits, and every host has a copy of it. A hostile third host could have hidden a loss.

**What stays.** A source whose host has gone down after QEMU's own migration, before any planner heard of its end, leaves nobody who knows, and "may have been lost" is then all that can be said. A mere restart of the agent [no longer forgets it](../libvirt/restart-forgot-qemus-own-migration.md).

**Tests.** [test_false_alarms.py](../../../tests/fleet/test_false_alarms.py) and `Fate.OnlyAHostWhoseCertificateHasThatNameCanVouchForIt`.
