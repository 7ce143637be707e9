# Moves that waited for their turn kept 16 lanes each, which delayed faults and starved a small agent

**Fixed.** A source of fa98b1fa still opens all its lanes, whatever its destination.

Found by an independent test.

**How it showed.** With 21 moves in line, a reset stalled a VM in postcopy five times as long as without them, and a restart of the source's agent for half a second. With 31 moves each way and almost no data flowing, an agent used both of its cores, and its watchdog went unfed for up to 10.6 s.

**Cause.** `Outgoing::run` opened every lane of a move as soon as it was ordered, and each lane sends a heartbeat every 50 ms. After a cut they all shook hands at once, through the destination's one accepting thread.
A restart had a second cause, which showed only once the first was gone. The agent picked its moves up in the order of their VMMs' calls, and each costs a keeper and 20 threads.

**Fix.** A move has one lane of each channel until its turn, and calls 100 to 200 ms after a cut while it is in line. A restarted agent picks up paused VMs first. [The decision](../../decisions/faults-wait-for-nobody-else.md) has the figures of each.

**Cost.** A move that has waited opens 14 lanes as its turn begins. After a restart, all but two of the moves in precopy are picked up 60 to 240 ms later.

**Tests.** `test_a_move_has_one_lane_of_each_channel_until_its_turn` in [test_long_lines.py](../../../tests/transfer/test_long_lines.py) failed without the fix. `ReconnectorTest` and `PickUpOrder` check the two orders on virtual time.
No test with real processes checks those orders, since they rest on a head start.
