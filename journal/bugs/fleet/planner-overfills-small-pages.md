# The planner sent a host more VMs than it had memory for

**Fixed.** Cost: a host whose VMs have not touched all their small pages now looks as full as it will be, and is sent less.

Found by the audit. All our own fleets set `fleet.memory`, which hides it.

**How it showed.** With the default `fleet.memory = []`, a plain drain sent two VMs of 16 MiB to a host with 24 MiB available.

**Cause.** A host reported `MemAvailable` plus the full size of each VM. But small pages are taken only as they arrive,
so what an arriving VM still lacked was counted twice. The destination's own check also ignored other arrivals.

**Fix.** A host adds only what each VM really holds: the blocks of its files, or for a domain that is not attached, its
QEMU's resident memory. That also covers sparse VMs, and a domain that arrives by QEMU's own migration.
The destination's check subtracts what other arriving VMs have yet to take.

**Tests.** `test_a_vm_that_is_arriving_keeps_its_room_on_small_pages`, `HostFacts.DoNotCountSmallPagesTwiceThatAVmHasYetToTake`.
