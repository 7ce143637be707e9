# A qcow2's external data file was not compared

**Fixed.** Cost: a data file is looked at in the pause, like any image. Found by the tester of [the comparison of disks](../../decisions/comparing-disks.md).

**How it shows.** A base's `data_file` is replaced by a rename. The move completes, and the guest reads the other data.

**Cause.** `storage_of` follows only a node's primary child, which has the tables.

**Fix.** Each other child that holds an image's data is told as a disk of its own, so the same rules judge it. The destination also checks that it can read it. No function of QEMU's lists a node's children, so [the adapter walks them](../../../src/vmm/qemu/disks/block_graph.cc).

**Wrong guess.** We expected a VMDK's extents to have the same bug. They are now compared too, but QEMU migrates no VM that has a VMDK.

**Test.** `test_a_vm_stays_while_the_name_of_a_data_file_stands_for_another`.
