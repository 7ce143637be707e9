# `adopt` does not name a domain with a user of its own, which then stops moving

**Open.** No fix has been tried.

Found by an independent test.

**How it shows.** A domain with private memory has a static DAC label. `adopt --dry-run` names no domain, and afterwards this one's verdict is `unknown` and its move fails. The domain stays.

**Cause.** `adopt` admits only the user in `qemu.conf` to the agent's sockets, so this QEMU gets no key for its own migration. `find_hazardous_domains` looks only at controllers.

**A fix to try.** Read each domain's label, and name those whose user the agent will not admit.

**Test.** `test_adopt_names_a_domain_whose_user_it_does_not_admit` in [test_libvirt_needless_refusals.py](../../../tests/libvirt/test_libvirt_needless_refusals.py) is expected to fail.
