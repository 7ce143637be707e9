# `adopt` did not name a domain with a user of its own, which then stopped moving

**Fixed.** Cost: `adopt` needs `--yes` on such a host until the user is admitted.

Found by an independent test.

**How it shows.** A domain with private memory has a static DAC label. `adopt --dry-run` names no domain, and afterwards this one's verdict is `unknown` and its move fails. The domain stays.

**Cause.** `adopt` admits only the user in `qemu.conf` to the agent's sockets, so this QEMU gets no key for its own migration. `find_hazardous_domains` looks only at controllers.

**Fix.** `adopt` reads each domain's static DAC label, and names the domain and its user unless that is root, the user in `qemu.conf` or one in `local.vmm_users`.
It does not admit the user by itself. The destination would have to admit it too, and has no definition of the domain to learn it from.

**Test.** `test_adopt_names_a_domain_whose_user_it_does_not_admit` in [test_libvirt_needless_refusals.py](../../../tests/libvirt/test_libvirt_needless_refusals.py).
