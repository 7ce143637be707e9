# A domain whose config drive was made anew could never move

**Partly fixed.** The fix is for CDs, if the destination has today's agent and adapter. Cost: a guest that has such a CD mounted must mount it again.

**How it showed.** A manager made the config drive anew at the destination, and the two ISOs differed in their time of creation. The move was refused. No flag and no permission let QEMU's own migration carry it, though that moves it on a host without pageferry.

**Cause.** A CD was held to the rule for a base: all of its data had to be the same.

| option | why not |
| --- | --- |
| Let any CD differ, as QEMU does | The guest would mix its cached directories with the blocks of another image, and nothing would tell it |
| Fall back to QEMU's own migration | The same harm, and it needs TLS or a permission for the clear |
| A setting that overrules the comparison | The domain would still be stranded by default |

**Fix.** A CD drive has a way to say that its medium has changed. A destination under libvirt offers that in its description, and the comparison then accepts another read-only image. Once the state is loaded, the adapter has each drive whose data differs report a new medium, and logs that. A drive with the same data reports nothing, and one whose image is still being read is not taken for different.

Under `pageferry run` no manager supplies the image, so the refusal stays. So does that of a read-only disk that is no CD, which cannot report a change.

**Tests.** `tests/libvirt/test_libvirt_cds.py` and `SameDisk.MayBeAnotherCdOnlyIfTheGuestIsToldSo`.
