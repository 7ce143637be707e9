# Defaults that trust the network or another host

> **Partly replaced.** Between adopted hosts, a move by QEMU's own migration no longer fails: it [gets a key from the agents](qemus-mover-under-a-key.md). And [private memory is now made shared](sharing-private-memory.md).

**Problem.** A review listed what is unsafe under default settings. Two of those let memory travel in the clear, or let any host of the CA fill a waiting VMM, though no operator had asked for that.

**Choice.** Those two now refuse, and each has one step that brings the old behaviour back. The others stay, for the reasons below.

## `migration.sources` is empty unless it is set
Without the key any host of the CA could send a VM, so that an upgrade would not cut a fleet apart. But deleting the packaged `sources = []` then opened the host to all.
Cost: a host whose file lacks the key takes no VM until it has one. `pageferry check` calls that a problem, and each refusal names the key.

## What pageferry does not support needs TLS, or a permission
A domain with private memory, or a move with `--parallel`, went by QEMU's own migration in the clear. We had called that the operator's choice. But whoever picks a flavour does not mean to give up encryption.
Such a move now fails and says why, unless it has `--tls` or the source has `/etc/pageferry/allow-cleartext-unsupported`. Cost: a site without libvirt's TLS has to create that file, or most of Nova's flavours do not move.

| option | why not |
| --- | --- |
| Ask for `allow-cleartext-fallback` here too | This was the first idea. A site with one such domain would have had to allow every fallback, and then whoever can reset the agents' port has all domains sent in the clear. That file still allows both |
| Have `adopt` or the package create the file | It would be the old default under another name |

## What stays
| default | why |
| --- | --- |
| `--tunnelled`, and a `--migrateuri` with `unix:` or `rdma:` need no permission | The operator has named the transport, and QEMU cannot see what protects it. Copied disks were in this row, in the belief that we could not see their copy begin. They [now have a key](move-keys.md) |
| A QEMU without our adapter moves in the clear | None of our code runs in it |
| A waiting QEMU takes QEMU's own stream from whoever reaches its port | That is how a domain comes from a host without pageferry. libvirt's TLS closes it |
| `--incoming` needs no `--from` | Only the hosts that the operator has listed can now fill that VMM |
| A name is a VM's identity, without libvirt | Pairing by a UUID would refuse VMMs of the last release, which tell none. Both VMMs are vouched for by hosts that trust each other |
| A hostile host of the CA reads what it is sent, and can lie about it | A host must read a VM to run it. No setting changes that, but a CA for each group of hosts bounds it |
| Reverse DNS names the certificate that is expected under libvirt | QEMU is told only an address. Whoever forges the name also needs a host's key, and that host's agent |
| A launched VMM runs as the agent's user, outside the packages | There is no launcher unless one is set, and an agent without privilege cannot change users. The packaged one starts a unit |
| The packaged VMMs share one user | Disks have to be open to the same user on every host. Each unit has a user namespace, which guards its memory |
| No move verifies | It reads all memory again, and guards against bugs, not attackers |
| Postcopy has no cap | [A cap](postcopy-cap.md) can keep a busy VM from moving at all, and how long is too long is the operator's to say |
| A shutdown goes on after 25 minutes | Otherwise one VMM that stalls its own move could keep a host up for good. [Since changed](../bugs/service/shutdown-in-postcopy.md) for a move that is past cancelling |
| Metrics have no TLS, and the planner's ports can be flooded | Metrics are off unless chosen. A planner has no say in who owns a VM |

The review's other rows are about who may run a VM. [The fence](fence.md) and [the boot guard](one-boot-guard.md) have those.

**Tests.** `test_a_host_that_names_no_sources_lets_nobody_fill_a_waiting_vmm` and `test_an_unsupported_move_needs_tls_or_permission`.
