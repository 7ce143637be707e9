# A boot wrote the qcow2 of a stopped VM if a filter was on top

**Fixed.** Cost: outside a move, a QEMU with a qcow2 lists its disks at each stop.

QEMU writes some images merely as it opens them, so a stopped copy reserves those. With `copy-on-read` or `throttle` above the qcow2 it did not. A QEMU that was started with `-S` on another host then spoiled a bitmap for backups, or "repaired" refcounts that were in use, which left a corrupt image after a later crash. `lazy-refcounts=on` as an option did the same without a filter.

**Cause.** The bitmaps and the format's details were read from the top node of `query-block`. A filter has neither. And QEMU reports only the header's bit for lazy refcounts, not the option.

**Fix.** Both are read from the image below the filters. No function of QEMU's tells the option, but its effect shows: the header's dirty flag, which is also just what makes another QEMU repair the image. It is set by the first allocation, so it is read at each stop, after the requests under way have ended, and after each command or job that writes a stopped guest's disks.

**Weighed.** To parse the option out of the command line and of `blockdev-add` would miss `blockdev-reopen` and configuration files. To reserve every qcow2 that QEMU does not lock would refuse a failover beside any stopped guest.

**Tests.** [test_fence_below_filters.py](../../../tests/fence/test_fence_below_filters.py).
