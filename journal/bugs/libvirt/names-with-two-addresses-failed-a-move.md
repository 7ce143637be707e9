# A name with two addresses failed a move

**Partly fixed.**

Found by two independent tests, on hosts whose names have an IPv6 and an IPv4 address. The domain stayed, and QEMU alone moved it.

**At the destination.** With such a name as `--listen-address`, QEMU exited with "Not a migration stream". The proxy refused to listen, so QEMU did, and accepted libvirt's connection before the key had come. The proxy now listens at every address that it can, at no cost.

**At the source, still open.** Where QEMU connects by itself, as with `--parallel`, the proxy gives the agent only the name's first address. The move fails if the destination's agent listens at another. To give the agent the name would be simple, but the records of attempts and departures hold that address, and an agent of fa98b1fa takes only addresses. So the proxy would have to try each in turn, for the move and for both keys. That has not been built.

**Tests.** `tests/libvirt/test_libvirt_two_addresses.py`.
