# Four empty VMs keep all others from booting

**Fixed.** Cost: tenants that have more than the host's own memory get 32 TiB together, and not 64. One owner can have 448 VMs on a host, and not 512.

Found by an independent tester.

A tenant attached four VMs of different names, each with a file of 16 TiB that was all holes. An honest VM of 16 MiB was then refused, and did not boot. With three it booted and moved, as it did with four on 95c73a8. The tenant has to be one who may stand for several VMs.

**Cause.** [The bound of 64 TiB](one-vmm-attached-many-times.md) was shared by all users, and only a name had a smaller one. The 512 places, and the mappings that regions take, could be used up in the same way.

**Fix.** The last of each is [kept for tenants that ask for little](../../../docs/security.md#who-may-stand-for-a-vm). All the VMs of a user in `local.vm_owners` are one tenant, so more names gain it nothing.
A VMM with a ledger is held to its tenant's bound too, since one with a manager can have a ledger for the asking. Dozens of hostile tenants together can still fill a host: any room is finite.

**Wrong guess.** A bound for each user. All of libvirt's domains have one user, so two hostile ones would have shut out the rest.

**Failed attempt.** The first cure counted what small tenants held against the large ones. A tester pointed out that a running VM could then be refused after a restart, if it attached last.

**Test.** Those in [test_many_names.py](../../../tests/security/test_many_names.py). The bounds on regions and on VMMs with ledgers have no test of their own.
