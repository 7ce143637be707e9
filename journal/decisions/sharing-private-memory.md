# The emulator shares private memory

**Problem.** Every ordinary flavour has private memory, which no agent can reach, so each went by QEMU's own migration.

**Choice.** `pageferry-qemu` changes the backends on libvirt's command line, and the proxy those that are plugged in later. Names and sizes stay, so QEMU's stream is the same, and a plain QEMU takes the domain. On machine types before 4.0 a file's block has another name, so the emulator turns that off.
It changes nothing unless all of the domain's memory can be shared, and nothing else rules pageferry out. It never shares a named file, which the guest would then write to.

Huge pages are shared unasked: QEMU's file for them has no name, and KSM and THP do not apply. Small pages are shared only on a host that has a tmpfs for them.

**A wrong guess.** The first design gave small pages a memfd, turned on by an empty file, and left transparent huge pages to `shmem_enabled`. But QEMU does not align a memfd: in six starts of 7.2 and 10.0 it lay 4 KiB short of a 2 MiB boundary every time, so no setting could map it by huge pages.
Only `memory-backend-file` takes `align`. A tmpfs of our own also has its own `huge=`, so the rest of the host is left alone. One that has a size is passed over, since a guest that filled it would crash.

**Clear text.** Such a domain used to fall back unasked. It is now under the rule like any that pageferry can carry, or the network could force its fallback.

**What it costs.** [This script](sharing-private-memory.sh) ran six times on a quiet VM with 32 cores of an AMD EPYC, under QEMU 7.2. Four guests of 1 GiB booted one kernel with no root file system, and touched about 128 MiB each.

| small pages as | mapped huge | KSM saves, of all four | a random read in 4 GiB |
| --- | --- | --- | --- |
| Private memory | 100% | 170 to 171 MiB | 215 to 246 ns |
| A memfd, with `shmem_enabled` at `advise` | 0% | 1 MiB | 318 to 400 ns |
| **A tmpfs with `huge=always`, aligned** | 100% | 1 MiB | 222 to 248 ns |

So the tmpfs loses only KSM, which saved a third here. Guests with real data have less in common. The reads are those of a plain process on memory that is mapped alike, and not a guest's.
