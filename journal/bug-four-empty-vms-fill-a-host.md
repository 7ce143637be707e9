# Four empty VMs keep all others from booting

**Open.** An independent tester found it. No fix was tried.

A tenant attached four VMs of different names, each with a file of 16 TiB that was all holes. An honest VM of 16 MiB was then refused, and did not boot. With three it booted and moved, as it did with four on 95c73a8. The tenant has to be one who may stand for several VMs.

**Cause.** [The bound of 64 TiB](bug-one-vmm-attached-many-times.md) is shared by all users, and only a name has a smaller one.

**Test.** `test_a_tenant_with_a_few_empty_vms_keeps_no_other_from_booting` in [test_many_names.py](../tests/test_many_names.py), which is expected to fail.
