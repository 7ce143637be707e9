# A debugger's `continue` ran the guest without its disks

**Fixed.** Cost: if the disks cannot be had, such a start waits until they can, and QEMU answers nothing meanwhile. Its stderr says why.

Found by an independent tester.

**How it showed.** A `continue` in the pause waited at the gate. When the VM became that host's, QEMU aborted at the guest's first write, and the move ended `lost`.

**Cause.** `cont` takes the disks before it starts the guest. A debugger's start does not.

**Fix.** After a save or a load, every start takes the disks, in the hook that comes before any device's.

The search for the same mistake found two more.
- A `continue` while QEMU wrote the state overtook the thread that saves, which then aborted QEMU. Such a start now cancels the save, and lets that thread end first.
- At a destination that still waited, a `continue` ran vCPUs on the memory that was arriving. Under `pageferry run` that now ends the waiting QEMU, as it did during the load, and the VM stays at its source. Under libvirt that is so once the agents have begun, since until then QEMU's own migration may come instead: `test_a_debugger_cannot_run_a_domain_that_is_arriving`.

**Tests.** `test_a_debuggers_continue_in_the_pause_waits_for_the_disks`, `test_nor_does_one_overtake_the_thread_that_saves`, `test_a_debugger_cannot_run_a_destination_that_waits`.
