# The dirty log is on from the first pass

**Problem.** From about 3 GiB on, the first pass ran [without the log](dirty-log.md#when-the-log-is-on), and the second compared all memory. An order of postcopy before the end of the second
therefore had the whole VM hashed after the pause. `virsh migrate --postcopy-after-precopy` gives that order just as the second pass begins, and Nova's force-complete comes at any time.

Under QEMU 10 with 255 vCPUs, that took 0.35 s at 12 GiB and about 1 s at 28, with 2,000 to 3,200 faults and a p99 of 21 to 41 ms. At 768 GiB it would be about 30 s of faults.
In the lab, where both hosts share cores, it also made the pause 359 ms where it was 226 with the log on.

## Options
| | |
| --- | --- |
| Tell libvirt of the second pass one pass later | Prototyped: 189 and 230 ms. It cures `virsh` alone, and no other early order |
| Put an early order off until the comparing pass is over | An operator who forces a move to end would wait for 30 s or more. Not built |
| Log from the start only under a manager | Two behaviours, and `pageferry postcopy` keeps the trap. Not built |
| Log from the start | Chosen. An order then costs what is unsent or written, whenever it comes |

`migration.long_first_pass` is a released setting, so it still puts the log off for those who set it. Its default is now never.

## What it costs
One more round of traps: each block that the guest writes after the first pass has collected it. On a real host, KVM also splits the guest's huge mappings for the whole first pass, as under QEMU's own migration. We could not measure that.

In the simulator, on one seed, with a log that starts empty, which is the worse case:

| put off; from the start | fault p99 ms | late s | total s |
| --- | --- | --- | --- |
| crowd | 31.5; 29.4 | 0.72; 0.73 | 12.7; 12.7 |
| outrun | 6.8; 7.1 | 0.94; 0.93 | 7.0; 6.9 |
| logged-database-2m | 2.0; 2.0 | 0.00; 0.00 | 7.5; 7.5 |
| small-updates | no faults | 0; 0 | 7.0; 7.0 |

SQLite under this machine's KVM, whose shadow paging makes a trap dear, does pay. These runs of uniform-2m are of b1b81e6d and of prototypes on it, with the setting changed:

| | runs | work lost, s | outage, s | total s |
| --- | --- | --- | --- | --- |
| put off | 8 | 1.6 to 2.9 | 0.30 to 0.58 | 4.3 to 5.6 |
| from the start | 2 | 2.5, 2.75 | 0.22, 0.11 | 4.3, 4.1 |
| QEMU's own postcopy | 1 | 5.7 | 3.6 | 8.6 |

A neighbour's move, with no log at all, loses it 1.5 to 1.85 s. So the guest loses about half a second more, and stands nearly still for half as long.

## A wrong model
A simulated VM that cannot converge then sent 1.53 times its size, where it had sent 1.21. Its writers were slowed from 131 to 44 Gbit from the first moment, so it took longer to find out that all memory was rewritten.
The simulator started every scenario's log empty, while KVM's and the benchmark's start full. It now follows the scenario. Under a VMM whose log does start empty, that cost is real.

## Tried: log only where it pays
Where nearly every block of a stretch will be written again before the first pass ends, its traps buy nothing, and an early order would have to hash it anyway.
The sampler cannot tell that, since KVM also marks blocks that were only read. [A prototype](log-from-the-start-sparing.patch), which is **not applied**, asks the log itself, inside QEMU's adapter.
It has KVM trap an eighth of each stretch 4 GiB ahead of the first pass. If 40 of those 64 blocks are marked when the pass gets there, the rest is left untrapped until the next pass.

| uniform-2m, two runs each in turn, beside a load of 80 on other cores | work lost, s | outage, s |
| --- | --- | --- |
| From the start | 3.0, 2.9 | 0.05, 0.10 |
| The prototype | 2.9, 2.5 | 0.13, 0.09 |
| Put off | 2.0, 4.5 | 0.33, 0.66 |

Those runs show no gain beyond their noise. By arithmetic it is about a quarter of a second here: the first third of the pass has no evidence yet, and the last stretches take few traps anyway.
And it cannot grow with the VM. An early order hashes in vain what was spared within the lead, so the lead has to stay short, and only memory that a guest covers within a second or two is ever spared.
That is a few million blocks, whatever the VM's size. So the log stays on from the start, and this cost remains.
