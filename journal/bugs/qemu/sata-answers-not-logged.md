# The dirty log missed what a SATA controller writes

**Fixed.** Cost: up to a few more blocks for each port are compared after the pause. Every q35 machine keeps its log.

Found by the audit.

**How it showed.** A command that completed late in precopy had its data at the destination, but an old count of bytes and an old answer.

**Cause.** Each port keeps its command list and its area for answers mapped, and marks them only when the guest stops the port.

**Fix.** Once the VM has stopped, the adapter looks through the ports' state for words that point into guest memory, and reports those blocks as written.

Reading the two addresses from the port's registers would be wrong behind an IOMMU, or once the guest has changed a register of a running port. Doing without the log would cost it to every q35 domain.
The search needs no layout of QEMU's but that the ports are an array, and a word that only looks like a pointer costs one block.

**Test.** `test_what_a_sata_controller_writes_arrives_by_the_log`, which also changes the register.
