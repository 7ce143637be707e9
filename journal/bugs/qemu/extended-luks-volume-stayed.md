# A LUKS disk could not move once its volume had been extended

**Fixed.** It costs nothing.

**How it showed.** The refusal named the disk's size and said to start the destination anew, which could not help. A raw disk moved, and so did this one by QEMU's own migration.

**Cause.** Only a raw disk was allowed to be larger at the destination. But no LUKS header has a size either, so the new QEMU sees the extended volume.

**Fix.** The source counts LUKS as raw, so a destination of the last release accepts it too. QEMU's other writable formats keep their size in a header.

**Test.** `tests/qemu/test_encrypted_images.py`.
