# The vCPUs' vendor, address bits and enlightenments were not compared

**Partly fixed.** Cost: a VM no longer moves to another vendor's CPU, or to fewer address bits or CPUID leaves. If either QEMU has the last release's adapter, only features are compared, as before.

**How it showed.** Two independent testers moved VMs from GenuineIntel to AuthenticAMD, from 46 address bits to 36, and to vCPUs without a PMU or Hyper-V's enlightenments. At `level=6` the guest no longer saw AVX2. Each dry run fitted, and each move completed.

**Cause.** We listed what to compare: the booleans of QEMU's model `base`.

**Fix.** The adapter reads every plain property of the first vCPU, but for [a list of exceptions](../../../src/vmm/qemu/inspect/description.cc) with their reasons. The destination needs the same, or a larger number, or `true` for `false`. A property that only one QEMU has is passed over.
The clock's rate is among the exceptions. It differs a little between any two hosts, and QEMU's own stream carries it.

**Wrong guess.** We meant to tell these as we tell the machine type. But a released agent demands each such line of the destination, so no VM could have moved to a released adapter. The new lines start with `=`, which it passes over.

**Tests.** `test_so_is_a_poorer_setting_of_the_cpu` in `tests/qemu/test_qemu_machines.py`. From the other side, `test_a_later_model_with_richer_settings_will_do` and `test_an_upgrade_of_qemu_is_no_obstacle`.
