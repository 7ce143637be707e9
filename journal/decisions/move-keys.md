# A key for each move, from the agents

**Problem.** What two QEMUs send each other past the agents is in the clear unless libvirt has certificates of its own. [Copied disks leaked so](../bugs/security/copied-disks-crossed-in-the-clear.md) under default settings.

**Choice.** The source's agent draws 32 bytes and sends them under the agents' TLS. Each QEMU gets them from its agent, and loads them as `tls-creds-psk`. The proxy adds that object to libvirt's NBD commands.

| question | choice | the others, and why not |
| --- | --- | --- |
| Refuse, or encrypt | Encrypt, and refuse only without a key | A plain refusal stops every move on local storage |
| Which credentials | A key for one move | The host's certificate would give every QEMU the means to pose as its host |
| How QEMU reaches its agent | A socket of its own | The VMM's socket serves only attached domains, and one with private memory never attaches. The socket for facts goes one way, and an older agent would just stay silent on it |
| How the QEMUs are paired | By the UUID that each libvirtd has | Names can clash, and `--dname` changes them |
| When the destination turns TLS on | When the key comes, by starting its NBD server again | libvirt starts that server before the source has said anything. With TLS from the start, no disk could come from a host without pageferry |
| Where the key lies | In a folder of mode 0700 in the domain's own | QEMU's server reads the file at each handshake. A shared folder would need an AppArmor rule that opens it to all domains. libvirt also removes the domain's folder after a crash |
| When it goes | As libvirt resets QEMU's settings | At `nbd-server-stop` it would add a command to the pause |
| Which file permits a copy without a key | `allow-cleartext-fallback`. The other counts only for a move whose memory it permits in the clear | Whoever can reset a port can keep the key away |

Nothing in the agents, on the wire or in `KeyFolder` is about disks, so the same means [serve QEMU's own migration stream](qemus-mover-under-a-key.md). Only `DiskCopy` knows of NBD.

## Cost
A whole `virsh migrate` with two disks of 400 MiB of noise, between two hosts that shared four busy cores. Four runs each, first with the key and then without.

| | with the key | in the clear |
| --- | --- | --- |
| libvirt 9.0, QEMU 7.2 | 4.0 to 5.6 s | 1.9 to 2.6 s |
| libvirt 11.3, QEMU 10.0 | 3.8 to 5.4 s | 1.6 to 1.8 s |

That is QEMU's own TLS, which `--tls` uses too. The runs were not alternated, and show only the trend.

## Also tried, on both versions
`--tls`, `--postcopy`, `--parallel`, `--disks-port`, `--copy-storage-synchronous-writes`, a `--disks-uri` with `unix:`, a paused domain, and a domain with NBD disks of its own over TCP, one of them plugged in later. A copy goes on when both agents are killed and restarted.
No key is left after the source's libvirtd has died in mid-copy. libvirt 9 then leaves its NBD nodes in QEMU and fails the next copy with "Duplicate nodes", as it does without pageferry.

**Not tried.** AppArmor in force. The folder relies on libvirt's own rule for all that lies in a domain's folder.
