# Offers of huge VMs keep another move's cut lanes out

**Fixed.** Cost: the other lanes of a new migration may join up to 5 ms later.

Found by reading, and shown by an independent tester. A host of the CA kept offering VMs of 16 TiB on 100 connections. Another VM's lanes were reset in postcopy, and its vCPU stalled for 5.6 to 6.8 s, against 0.3 to 0.4 s with offers of 1 GiB. The lanes always came back.

**Cause.** The one thread that shakes hands also builds each new migration. That takes about 95 ms for 16 TiB, and 5 ms for 768 GiB, so true VMs matter little.

**Fix.** Another thread builds the migration, one at a time. Meanwhile the lanes of migrations that are under way join, and questions about them are answered. New offers, dry runs and any call about the one that is being built are put off.

**A mistake on the way.** At first an offer that was put off still had only its 5 s to greet, and was dropped unanswered behind two dozen huge ones. `test_one_peer_cannot_take_all_the_room_for_migrations` showed that on crowded cores.

**Not chosen.** A thread for each offer would let a peer take a core with each, and the counts of room would have to include what is being built.

**What a flood still does.** It delays other hosts' new moves, as before. Only a host in `migration.sources` can do that.

**Test.** `test_cut_lanes_come_back_while_another_migration_is_built`. It holds the building of one migration, so that it does not go by the machine's speed.
