# A slow disk or a bad sector under a base kept a VM from ever moving

**Fixed.** Cost: a base that cannot be read whole is compared by its length, time and samples.

Found by an independent tester of [the comparison of whole bases](../../decisions/comparing-disks.md), which caused both.

| when | cause | fix |
| --- | --- | --- |
| Each read at the destination takes 30 ms: 8 of 8 tries failed | The samples outlasted the description's 0.8 s, so nobody hurried the gentle reading, and each new QEMU began it anew | A waiting QEMU waits for its bases then too |
| One sector of the source's base is bad: 4 of 4 | Each switchover began the failed reading anew, and then refused since it was "still reading" | Nobody waits for a second try |

**Test.** `test_a_worn_disk_under_a_base_keeps_no_vm_from_moving`.
Its first form passed without the fix, since its dry run gave both readings time to end.
