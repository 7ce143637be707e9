# QEMU's own migration gets a key from the agents

**Problem.** An adopted host refused to send memory in the clear, and QEMU's own migration had no other way without libvirt's certificates. So under default settings every domain that pageferry could not carry stopped moving.
In an operator's trial on Nova and Ceph that was every ordinary flavour, vhost-user, `--parallel`, a vendor's QEMU and a copied disk with a checkpoint: 97% of an assumed mix, while `check` said "ready".

**Choice.** A source that falls back asks its agent for a key, [as for copied disks](move-keys.md), and both QEMUs set `tls-creds` to it.

| question | choice | the others, and why not |
| --- | --- | --- |
| The disks' key, or another | Another, asked for at the moment of the fallback | The first plan had one key for both. But disks may take hours, and a cordon that came meanwhile would refuse pageferry, and so send the domain in by the old key |
| Who listens at the destination | The proxy, for every incoming move without `--tls` | QEMU decides on TLS as it accepts a connection, and libvirt 9 connects before it says `migrate` at the source. The proxy hands the connection on when its first byte has come |
| Several connections | The proxy's listener takes the place of one of QEMU's, by `dup3()` | QEMU takes a connection from outside, but no listener. A relay would copy every byte |
| A stream in the clear after a key | Refused, since QEMU then demands TLS | To look at the first byte would let anyone fill a QEMU that already knows its source |
| The version of TLS | 1.2, with AES-128-GCM and DHE-PSK | Under 1.3, GnuTLS changes keys by itself after many records, and QEMU can crash if the return path is read meanwhile. QEMU's developers added a workaround for 10.1, and later took it out as broken. That is read from their list, and was not reproduced here |
| A postcopy that the destination's QEMU cannot do | It tries the capability as it takes the key, and its agent tells the source, which turns it off | QEMU 7.2 needs a sysctl for it, and Nova permits postcopy for all domains or none. Guessing from the sysctl would miss QEMU 10's device, and a vhost-user backend's own refusal |
| When the key goes | When QEMU has accepted `migrate-set-capabilities` | A source refuses that while it migrates. To go by the command alone would let a `qemu-monitor-command` strip TLS from a postcopy that later recovers |
| A controller that QEMU may crash with | Still refused, unless a file or `--tls` lets it go | It is the one kind that adoption stops, so `adopt` names it |
| The two files that allow clear text | They count only when no key can be had | Before, they sent memory in the clear between adopted hosts too |

**`--parallel`** only tunes QEMU's own stream, so pageferry now carries it. Any connection to the port makes such a destination yield to QEMU's stream, as any connection would spoil QEMU's own. That costs the move, and exposes nothing.

**Tests.** `test_each_kind_still_moves_once_its_hosts_are_adopted` and its neighbours, with a wiretap, on libvirt 9.0 and 11.3. `StreamKey.*` has the orders of events.
