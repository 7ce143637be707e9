# A destination with a poorer CPU crashed the guest

**Fixed.** Cost: a VM that has been on richer vCPUs cannot go back to poorer ones. What was left concerned the adapter of 7d03e6b5, which is no longer supported.

**How it showed.** Linux was booted on `Haswell-noTSX`, and moved to a QEMU that lacked AVX2, BMI1 and BMI2. `pageferry migrate` exited with 0, and the kernel panicked in 4 of 5 runs.
Another option ROM was harmless, but passed the dry run, and failed the move in the pause with "the VMM has exited".

**Cause.** Without `enforce`, QEMU only warns of the features that a host cannot give, and its stream does not hold the vCPUs' features. We compared memory and disks, and left the rest to QEMU.

**Fix.** The adapter reads each feature from the first vCPU, and lists the machine type and QEMU's unshared RAM blocks, which are the ROMs and video memory. The agent asks for that text with `Describe`, and sends it in the `Hello`.
The destination compares before it takes a VMM, and in a dry run. The features are in the VM's state too, and the destination's adapter checks them again as it loads.

| option | why not |
| --- | --- |
| Add `enforce` to the command line | It stops VMs that boot today, and says nothing of `-cpu host` or of two scripts that differ |
| Refuse any `unavailable-features` at the destination | Two equal hosts often drop the same features, such as TSX. That would strand their VMs |
| Compare only in the state | It needs no new message, but fails after all of precopy, in the pause, and the dry run cannot tell |
| Put the text into `Attach` | A released agent refuses a longer `Attach`, and the text would be stale after a device was plugged in |
| Hash each ROM | QEMU sends the source's contents, and minds only the size, which it rounds up to a power of two. A file of 100 KiB moves onto one of 120 |
| Launch the VMM in a dry run | A dry run would then take huge pages and open disks. It compares the hosts' CPU flags instead, and says what it has not compared |

**Wrong guesses.**
- We expected QEMU 10 to have every feature of 7.2's. With `-cpu max` under TCG it lacks `pcommit`, which no CPU ever had. That is passed over, as are, by reading, `ht`, `cmp-legacy`, `rsba` and `rrsba`. Five models on `pc` and `q35` then moved from 7.2 to 10.0.
- We first took libvirt to be as blind. It compares a named model itself. It does not compare `maximum` or `host-passthrough`.
- Under libvirt the natural place was the agents' first inquiry. But a refusal there falls back to QEMU's own migration, which would crash the guest. So the migration begins, and fails.

**Beside 7d03e6b5,** which was then the release.

| source | destination | what is caught |
| --- | --- | --- |
| Today's adapter, a released agent on either side | Today's adapter | Any missing feature, as the state is loaded |
| A released adapter, today's agent | Today's | Under KVM, a feature that the destination had to leave out of a named model, if the source's host has it |
| Today's | A released adapter, today's agent | Under KVM, a feature of the vCPUs that the source's host has and the destination's has not |
| A released adapter with `-cpu host`, or with a released agent | Any | Nothing. No one knows what its vCPUs have, and guessing from the hosts would refuse `-cpu host,-avx512f` |

After one move, a VM has today's adapter.

**Not compared at first.** The CPU's vendor, its address bits and its clock rate. The first two [now are](cpu-settings-were-not-compared.md).

**Tests.** [test_qemu_machines.py](../../../tests/qemu/test_qemu_machines.py), and `traits_test.cc`.
