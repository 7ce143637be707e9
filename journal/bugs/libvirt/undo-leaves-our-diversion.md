# `adopt --undo` leaves its diversion if QEMU was put back by hand

**Fixed.** Cost: none. It came with the cure that spares a site's own wrapper, whose tester found it.

**How it shows.** An operator moves QEMU back from `.distrib`. Undoing and removing the package then succeed, but upgrades of QEMU no longer reach its path.

**Cause.** `has_sites_wrapper` takes any diversion for the site's if our link is not at that path.

**Fix.** A file with the checksum of the installed package's QEMU is no wrapper. Any other may be one, so it stays, and `--undo` says so, with the way out.

**Tests.** `test_a_qemu_that_was_put_back_by_hand_is_upgraded_again`, and the next in `tests/libvirt/test_adopt.py`.
