# A QEMU that lacked one symbol sent memory in the clear

**Fixed.** Cost: without `allow-cleartext-fallback`, such a QEMU's domains move only with `--tls`, and a domain does not start while the adapter is missing.

Found by the audit.

**How it showed.** With one internal function renamed, as an upgrade may do, `virsh migrate` succeeded in silence, and a wiretap read the guest's memory.

**Cause.** Every refusal at the start of a domain counted as "its definition", which is the user's choice. And where the adapter could not be read, or libvirt's monitor was not found
on the command line, QEMU ran with no proxy to refuse anything.

**Fix.** Only the look at the VM's devices and memory speaks for the definition. A domain that would have no proxy starts only where the operator has allowed the fallback.

**Test.** `test_an_upgrade_of_qemu_does_not_send_memory_in_the_clear`, `test_a_domain_does_not_start_without_the_adapter_unless_it_may_move_in_the_clear`.
