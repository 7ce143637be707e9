# Over ssh, libvirt lost the reason for a refusal

**Partly fixed.** The bug is libvirt's, and one setting of libvirt's avoids it. [The runbook](../../../docs/runbook.md#a-migration-fails) has that setting.

**How it showed.** With `--p2p` over `qemu+ssh`, virsh and Nova's log sometimes had only "End of file while reading data" for a move that pageferry had refused.

**Cause.** The source's libvirtd has our reason, and logs it. It then closes its connection to the destination. Now and then that connection ends before the answer to the close has come through `virt-ssh-helper`, and the error of the close replaces the move's. libvirtd's debug log shows this order. It happens without pageferry too.

| failed moves, half on libvirt 9.0 and half on 11.3 | reason lost |
| --- | --- |
| Refused by pageferry, over `qemu+tcp`, with and without `--p2p` | 0 of 60 |
| Refused by pageferry, over `qemu+ssh` | 11 of 80 |
| Stock QEMU with a blocked port, over `qemu+ssh` | 5 of 50 |
| Refused by pageferry, over `qemu+ssh`, with `?proxy=netcat` | 0 of 80 |
| The same with `remote_proxy = "netcat"` in the source's `libvirt.conf` | 0 of 80 |

| option | why not |
| --- | --- |
| Refuse before libvirtd connects, by a blocker in QEMU's answer to `query-migrate` | At that point nothing says whether the move has `--tls`, or whether it is a `virsh save` |
| Have `adopt` set `remote_proxy` | Every move to a host that lacks `nc` would then fail |

**Wrong guess.** That the destination's QEMU exited at the refusal, and its error took the place of ours. The destination says only "migration successfully aborted".

**No test.** It needs an sshd, and would test libvirt.
