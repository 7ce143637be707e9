# `adopt --undo` leaves its diversion if QEMU was put back by hand

**Open.** It came with the cure that spares a site's own wrapper, whose tester found it.

**How it shows.** An operator moves QEMU back from `.distrib`. Undoing and removing the package then succeed, but upgrades of QEMU no longer reach its path.

**Cause.** `has_sites_wrapper` takes any diversion for the site's if our link is not at that path.

It has no test.
