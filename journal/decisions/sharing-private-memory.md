# The emulator shares private memory

**Problem.** Every ordinary flavour has private memory, which no agent can reach, so each went by QEMU's own migration.

**Choice.** `pageferry-qemu` changes the backends on libvirt's command line, and the proxy those that are plugged in later. Names and sizes stay, so QEMU's stream is the same, and a plain QEMU takes the domain. On machine types before 4.0 a file's block has another name, so the emulator turns that off.
It changes nothing unless all of the domain's memory can be shared, and nothing else rules pageferry out. It never shares a named file, which the guest would then write to.

Huge pages are always shared: QEMU's file for them has no name, and KSM and transparent huge pages do not apply. That was first thought to cost nothing, but [it lost their reservation](../bugs/libvirt/shared-huge-pages-lost-their-reservation.md).

## What small pages cost
A plain process mapped 4 GiB as QEMU maps each kind of backend, read the first GiB, wrote all of it, and then made 3 million dependent reads. Three runs each, in turn, on crowded cores, with `enabled` at `madvise` and `shmem_enabled` at `never`.

| small pages as | mapped huge | open to KSM | allocated by reading 1 GiB | a read, ns |
| --- | --- | --- | --- | --- |
| Private memory | 100% | yes | 0 | 303, 327, 295 |
| A memfd | 0% | no | 1 GiB | 514, 521, 477 |
| **A tmpfs with `huge=always`** | 100% | no | 1 GiB | 322, 293, 319 |

An earlier trial on a quiet EPYC had 215 to 246, 318 to 400 and 222 to 248 ns. There, four QEMU guests of 1 GiB booted one kernel and touched about 128 MiB each. KSM saved 170 MiB of private memory, and 1 MiB of either shared kind.

## The default
**Small pages stay private unless the operator enables the tmpfs.** The rule is that an adopted domain behaves as it does without pageferry, and no cure for the missing zero page holds on an overcommitted host.

| option | for | against |
| --- | --- | --- |
| **Never, unless the operator enables the tmpfs** | It costs nobody anything | Four VMs of five stay on QEMU's mover until then |
| Always, on a memfd | No mount | Reads take 1.6 times as long |
| Always, on the tmpfs | | A host that relies on KSM would run out of memory |
| On the tmpfs, unless KSM runs or the domain would not fit. fa98b1fa did this | Ordinary flavours move on pageferry with no step | Domains that nobody moves swell. `ksmtuned` starts KSM only once memory is short, when it is too late |

**The cost.** On a new host, an ordinary flavour gets none of pageferry's speed until the operator runs `systemctl enable --now run-pageferry.memory.mount`. It keeps its encrypted move, its fence and its boot guard.

**The upgrade.** A host that fa98b1fa set up keeps the mount enabled, and the operator disables it where memory is overcommitted.
The package could have disabled it. But each running domain's next move would then be QEMU's, and the old adapter at the source would let that fill the domain. The upgrade would have caused the harm that it is to prevent.

## Cures for the missing zero page
A plain process read 1 GiB of holes on the tmpfs, and wrote one byte in each 64 MiB, on Linux 7.3 with no swap and on crowded cores.

| cure | result |
| --- | --- |
| Map the file privately | Reading still allocates 1,024 MiB |
| `MADV_NOHUGEPAGE` while QEMU reads | The same. It would help only a sampling reader, and khugepaged would then fill the rest of each page |
| **`MADV_PAGEOUT` afterwards** | 32 MiB are left after 11 ms, and all 16 bytes are there. A page that was only read is clean, so the kernel drops it, and keeps any that is dirty |
| Punch out the pages that are zeros | Not built. It races with the guest, and with a direct read that has pinned the page |
| Hint the holes to QEMU as free pages | Not built. A snapshot that is loaded would keep old data there, and postcopy would wait for pages that never come |
| Count what other domains have yet to touch | Not built. It would keep later domains private, but help none once a private domain or another process has taken the memory |

`MADV_PAGEOUT` is built, as `ZeroSweeper`. A domain of 4 GiB that uses 26 MiB held this much of the tmpfs, sampled every 3 ms on crowded cores. Without the sweeper it keeps all that QEMU has read.

| QEMU reads it for | peak with 7.2, MiB | with 10.0 | all that it holds afterwards |
| --- | --- | --- | --- |
| `domdirtyrate-calc` | 682 | 1,848 | 26 to 29 |
| An internal snapshot | 104 | 56 | 26 to 28 |
| A save and a restore | 236 | 658 | 26 to 27 |
| Its own migration, at the source | 168 | 112 | |
| The same at the destination, three times | 304, 418, 1,232 | 154, 496, 178 | 26 to 27 |
| The same with `--postcopy` | 4,096 | 4,096 | thin again, once it has ended |

So the sweeper ends the lasting growth, but sets no bound, and that is why it does not justify sharing by default.
It has to wait while postcopy may follow: QEMU does not ask again for a page of zeros that it has received, so a fault on one that was dropped would not be served.
By the same reasoning, a host that swaps can drop such a page by itself, from any shared memory, and stall a vCPU until QEMU's postcopy ends. That was not tried.

**A wrong guess.** The first design gave small pages a memfd, and left transparent huge pages to `shmem_enabled`. But QEMU does not align a memfd: in six starts of 7.2 and 10.0 it lay 4 KiB short of a 2 MiB boundary every time.
Only `memory-backend-file` takes `align`. A tmpfs of our own also has its own `huge=`, so the rest of the host is left alone. One that has a size is passed over, since a guest that filled it would crash.

**Clear text.** `allow-cleartext-unsupported` has always covered a domain that is defined with private memory. It still does when the emulator has shared that, so a partly adopted fleet needs no new file.
