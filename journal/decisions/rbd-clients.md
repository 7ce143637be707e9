# Listing RBD's writers in the image

**The problem.** [The lock on RBD](fence-in-rbd.md) named one holder. All else about holders was in one VMM's memory, or was assumed: [who had lost the lock](../bugs/ownership/lapsed-rbd-holder-is-forgotten.md), [whether the holder still watched](../bugs/ownership/rbd-lock-is-void-after-a-blocklist.md), and [which image it had open](../bugs/ownership/boot-on-a-copy-of-the-pool.md). Independent tests landed old writes and ended sound VMs through each. QEMUs with the adapter of fa98b1fa run on the same images, so its 912 bytes must keep their meaning.

**The choice.** A second omap key lists each client that may have writes on their way. One compare-and-swap covers both keys, so a blackout has no more round trips.

| where the list is | |
| --- | --- |
| After the 912 bytes | The older adapter reads such a value, but cuts it off at each write. Its failed start would then spare a lost host again |
| **In a key of its own** | The older adapter leaves it alone. So does an operator who removes the mark |

| who lists a client | |
| --- | --- |
| The VMM that takes the lock from it | The older adapter would not |
| **The client itself, as it takes the lock** | Whatever happens to the first key, the next run finds it. Only a holder with the older adapter is listed by its successor |

| when a former holder is blocklisted | |
| --- | --- |
| As its lock is taken | No list would be needed. But a start that then fails, or only waits, would kill the disk of a sound VM that was cut off for a lease |
| **Just before another copy runs** | Until then the holder gets its lock back |

| how a lost watch comes back | |
| --- | --- |
| A watch of the adapter's from the start | Every image would show two watchers, which operators and their tools count |
| A watch by the adapter's second client | The lock would outlast a blocklist by which an operator means to fail over |
| **A watch by QEMU's client, only while Ceph lists none** | One more read in each renewal |

[The model](../../lab/model/rbd.pml) has 1.7 million states. It holds, and finds the four mistakes that fa98b1fa had there. No time was measured.
