# Offers of huge VMs keep another move's cut lanes out

**Open.** No cure was tried yet.

Found by reading, and shown by an independent tester. A host of the CA kept offering VMs of 16 TiB on 100 connections. Another VM's lanes were reset in postcopy, and its vCPU stalled for 5.6 to 6.8 s, against 0.3 to 0.4 s with offers of 1 GiB. The lanes always came back.

**Cause.** The one thread that shakes hands also builds each new migration. That takes about 95 ms for 16 TiB, and 5 ms for 768 GiB, so true VMs matter little.

**What is left to try.** Build migrations on another thread, and let lanes of those under way join meanwhile.

**Test.** `test_cut_lanes_come_back_while_another_migration_is_built` is expected to fail. It holds the building of one migration, so that it does not go by the machine's speed. A cure that only made building cheap would need another test.
