# The packaged mover moved instances behind Nova's back

**Fixed.** Cost: under OpenStack, `migrate`, `drain` and `rollout` move no instance until the script asks Nova.

Found by reading, in the work that was [held back](../../decisions/held-back-work.md).

**How it showed.** `pageferry migrate` moved a domain with Nova's metadata, and exited with 0. Nova's record would stay at the source, where a hard reboot starts a second copy.

**Cause.** Only a comment in `move-domain` warned of that.

**Fix.** The script refuses a domain with Nova's metadata. The first form piped `virsh dumpxml` into `grep`, which took a failed `virsh` for "not Nova's". It now fails then.

**Test.** `test_but_no_instance_behind_novas_back` in [test_libvirt_postcopy_orders.py](../../../tests/libvirt/test_libvirt_postcopy_orders.py).
