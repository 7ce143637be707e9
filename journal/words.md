# Reading the figures

[The architecture](../docs/architecture.md#words) has the full glossary. These come up on most pages.

| word | meaning |
| --- | --- |
| agent, VMM | pageferry's daemon on each host, and the process that runs a VM, such as QEMU |
| block, chunk | 4 KiB, and 256 KiB. A *page* is 4 KiB, 2 MiB or 1 GiB |
| urgent, bulk | Memory that a vCPU waits for, and memory that is sent in the background |
| lane, channel | One TCP connection of a migration, and all of its urgent or all of its bulk lanes |
| handover, blackout | The steps by which a VM changes hosts, and the downtime meanwhile |
| p50, p99, slowest | Of the time from a vCPU's fault until it runs again, unless a page says otherwise |
| stall | Those times, summed over all vCPUs |
| bulk ahead | The bulk that a fault finds queued on the link |
| busy | The share of the link's rate that is used |
| storm | Hundreds of vCPUs that fault at once |
| ballast | Filler memory in a benchmark's VM: many regions [map one file](decisions/how-we-measure.md#ballast), so that 768 GiB fit on one machine |
| the brief | The project's original statement of requirements. [promises-checked](measurements/promises-checked.md) lists what it promised |
| must, aim | A scenario's limit that is a promise, and one that is a goal |
| load | The load average of the machine that measured. Those machines are VMs, so their own *host* can hold them up too |
| stand-in guest | [A process](../lab/guest/README.md) whose threads pose as vCPUs |

Names such as busy-2m are files in [lab/scenarios](../lab/scenarios/README.md) or [lab/trials](../lab/trials/README.md).
The ending gives the page size, `logged-` adds a dirty log, and `lend-` adds page lending. Unless a page says otherwise,
the link has 25 Gbit and 200 µs each way.

| scenario | what happens |
| --- | --- |
| busy-2m, short-busy | About 600 faults a second while bulk fills the link. The second is its postcopy alone, on half the memory |
| lone-fault-2m, lone-fault-1g | One fault at a time while bulk fills the link |
| storm-2m | 300 vCPUs fault on different pages at once |
| light-storm-2m, light-1g | Faults on pages that precopy brought, and that were then written in only a few places |
| database-2m, big-database | A write-heavy database. The second has 300 vCPUs and a dirty log |
| slow-link | The link silently drops to 9 Gbit for two seconds |
| shared-link, noisy-neighbours | One VM faults while others fill the link with bulk, or with faults of their own |
| three-sources | Three hosts send to one |
