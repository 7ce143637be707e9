# A move failed to a host that has several addresses or names

**Fixed.** Each look-up of a name with several addresses now opens a trial connection. It takes 250 ms for each address that is silent, and over 2 s if all are.

Found by trying ordinary set-ups.
- A name with an IPv6 and an IPv4 address got "Connection refused", since the default `link.listen` is `0.0.0.0`.
- Under libvirt, a certificate for a host's short name or alias was refused if the address resolves back to the full name.

**Cause.** Only a name's first address was dialled, and only an address's first name was looked for in the certificate.

**Fix.** `find_listener` takes the first address that accepts a connection. `names_for` also gives the aliases, and the short name if that leads to the same address.

**Tests.** `tests/service/test_host_names.py`.
