# Where the documents of 17adea34 promise less than the brief

A reader who had not written the code found 25 such places. Each is inherent, for the reason given, or stands among [the known issues](../../docs/known-issues.md). The verdicts are by reading.

| narrowing | verdict |
| --- | --- |
| 5 ms only on a private link, with few faults at once | Known issue. Beyond six whole pages at once it is inherent: they fill 5 ms of wire |
| "One chunk" of bulk ahead is 512 KiB, and only aimed at | Known issue |
| A 1 GiB fault takes 348.6 ms, not 335, and a database's took 433 | The wire alone needs 344 ms at 25 Gbit. The rest is a known issue |
| A storm gets its wire time plus 5 ms | Inherent while pages are placed whole, which the brief demands |
| A dirty log is believed | Known issue. QEMU's is believed only where every device is known to mark it |
| Lending runs a guest on part of a page | Inherent in lending, which is why it is off |
| A long cut before the handover fails the move | Chosen: no fault is outstanding then, and the VM runs on. Waiting would keep it paused |
| A cancelled VM can stay paused, holes stay filled, and a late abort is refused | Only its VMM can resume a VM, and a filled hole reads the same. libvirt may be ending the source at that late moment. The pause is a known issue |
| The largest VMs and fleets were only simulated | A limit of the machines at hand, which the README states |
| Nothing tells an operator that 5 ms was missed | Known issue |
| An unfenced VM can run twice, and the fence has gaps | Known issues. Failing storage no longer drops the fence, and it is tested on GlusterFS |
| After the handover, the death of either side loses the VM | Inherent in postcopy |
| QEMU's own migration and copied disks go in the clear | Memory now needs TLS or the operator's permission. Disks go by libvirt's own mirror, in which we have no part |
| A VM's secrecy needs sVirt, unique UUIDs and honest hosts | Inherent: Linux lets a user open its own processes' memory, and a host has to read the VM that it runs |
| A hostile VMM, user or host can stall moves or reboots | Known issues |
| All sources hold their bulk for one slow source's fault | Follows from the brief: they share the destination's link, and no bulk may queue ahead of a fault |
| Private memory, VFIO and vhost-user go by QEMU's own migration | The agent cannot map the first, and the others write behind QEMU or stall other tenants. Domains that stay are a known issue |
| Domains take no cap or dry run, and stayed in precopy | The last is mended. A manager must order postcopy itself, or it may start the VM twice. The gaps of a drain's dry run are a known issue |
| Upgrades have an order | Chosen: [one release back](../decisions/one-release-back.md) |
| etcd and all witnesses come back old | Inherent, since no copy of the order is left. Also a known issue |
| A gRPC order without a ticket is always obeyed | Inherent: nothing else tells that an order is late |
| Other VMs block no reboot | Mended, but for those that /proc does not show, which are a known issue |
| A shutdown waits for 25 minutes at most | Known issue |
| A reboot can turn an ending into `unknown`, and some attempts are not listed | The first is a known issue. No agent hears of a move that libvirt refuses |
| Orders are not always logged, swap and cores may hold memory, and a revoked host keeps its lanes | The host's own settings decide the first two. Cutting the lanes of a postcopy would lose the VM |
