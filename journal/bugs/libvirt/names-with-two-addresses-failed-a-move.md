# A name with two addresses failed a move

**Fixed.** Cost: where QEMU connects to a name with several addresses, the move begins after one more TCP connection, or up to 0.5 s later for each address that is silent.

Found by two independent tests, on hosts whose names have an IPv6 and an IPv4 address. The domain stayed, and QEMU alone moved it.

**At the destination.** With such a name as `--listen-address`, QEMU exited with "Not a migration stream". The proxy refused to listen, so QEMU did, and accepted libvirt's connection before the key had come. The proxy now listens at every address that it can, at no cost.

**At the source.** Where QEMU connects by itself, as with `--parallel`, the proxy gave the agent only the name's first address. The move failed if the destination's agent listened at another. The proxy now sends all the addresses to its agent on the socket for keys, and gets back the first at which the agents' port takes a call. That one serves the move, both keys and the records. An agent of fa98b1fa answers with an error, and the first address is used as before.

| option | why not |
| --- | --- |
| Give the agent the name | The records of attempts and departures hold an address, and an agent of fa98b1fa takes only addresses |
| Try each address in turn for the move and for each key | Three loops, and a true refusal would be hidden by the next address's silence |
| Have the proxy call the migration's own port | The destination would take that call for the migration |

**Tests.** `tests/libvirt/test_libvirt_two_addresses.py`.
