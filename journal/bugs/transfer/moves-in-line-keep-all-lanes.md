# Moves that wait for their turn keep 16 lanes each, which delays faults and starves a small agent

**Open.** No fix has been tried.

Found by an independent test, whose figures these are. They were not measured again.

**How it shows.**
- On three cores, with 21 moves in line, a reset stalled a VM in postcopy for 55 to 172 ms. Beside two moves that took 15 to 34 ms.
- On two cores, with 31 moves each way and almost no data flowing, the agent used both cores. A new move took seconds to begin, and the watchdog went unfed for up to 7.7 s. Once that was 10.6 s, at which systemd kills the agent.

**Cause.** `Outgoing::run` opens every lane of a move as soon as it is ordered, and each lane sends a heartbeat every 50 ms. After a cut they all shake hands at once, through the destination's one accepting thread, and the lanes of the VM in postcopy get no priority there.

**A fix to try.** Open one lane of each channel until the move has its turn. After a cut, let paused VMs call first.

**Test.** `test_a_move_in_line_keeps_one_lane_of_each_channel` in [test_long_lines.py](../../../tests/transfer/test_long_lines.py) is expected to fail. Both symptoms are timings, so it counts the lanes.
