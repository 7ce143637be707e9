# The emulator shares private memory

**Problem.** Every ordinary flavour has private memory, which no agent can reach, so each went by QEMU's own migration.

**Choice.** `pageferry-qemu` changes the backends on libvirt's command line, and the proxy those that are plugged in later. Names and sizes stay, so QEMU's stream is the same, and a plain QEMU takes the domain. On machine types before 4.0 a file's block has another name, so the emulator turns that off.
It changes nothing unless all of the domain's memory can be shared, and nothing else rules pageferry out. It never shares a named file, which the guest would then write to.

Huge pages are always shared: QEMU's file for them has no name, and KSM and transparent huge pages do not apply.

## What small pages cost
A plain process mapped 4 GiB as QEMU maps each kind of backend, read the first GiB, wrote all of it, and then made 3 million dependent reads. Three runs each, in turn, on crowded cores, with `enabled` at `madvise` and `shmem_enabled` at `never`.

| small pages as | mapped huge | open to KSM | allocated by reading 1 GiB | a read, ns |
| --- | --- | --- | --- | --- |
| Private memory | 100% | yes | 0 | 303, 327, 295 |
| A memfd | 0% | no | 1 GiB | 514, 521, 477 |
| **A tmpfs with `huge=always`** | 100% | no | 1 GiB | 322, 293, 319 |

An earlier trial on a quiet EPYC had 215 to 246, 318 to 400 and 222 to 248 ns. There, four QEMU guests of 1 GiB booted one kernel and touched about 128 MiB each. KSM saved 170 MiB of private memory, and 1 MiB of either shared kind.

## The default
| option | for | against |
| --- | --- | --- |
| Never, unless the operator mounts a tmpfs | It costs nobody anything. It was built first | Four VMs of five stay on QEMU's mover |
| Always, on a memfd | No mount | Reads take 1.6 times as long |
| Always, on the tmpfs | | A host that relies on KSM would run out of memory |
| **On the tmpfs, unless KSM runs or the domain would not fit** | Debian has KSM off, so its hosts lose nothing in speed | Two hosts of a fleet may differ, and a move between them is then QEMU's |

**What is left.** Shared memory has no zero page. QEMU's own migration reads each page at both ends, so it makes a domain hold its full size. The emulator therefore shares only a domain that fits the host's available memory as it starts. That does not count what other domains have yet to touch.

**A wrong guess.** The first design gave small pages a memfd, and left transparent huge pages to `shmem_enabled`. But QEMU does not align a memfd: in six starts of 7.2 and 10.0 it lay 4 KiB short of a 2 MiB boundary every time.
Only `memory-backend-file` takes `align`. A tmpfs of our own also has its own `huge=`, so the rest of the host is left alone. One that has a size is passed over, since a guest that filled it would crash.

**Clear text.** `allow-cleartext-unsupported` has always covered a domain that is defined with private memory. It still does when the emulator has shared that, so a partly adopted fleet needs no new file.
