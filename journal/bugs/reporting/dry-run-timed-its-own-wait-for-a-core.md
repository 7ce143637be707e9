# A dry run took its own wait for a core for the round trip

**Fixed.** An independent test found it. Cost: up to six more questions to the destination, for at most 2 s.

**How it showed.** With eight busy processes on the agents' core, a dry run gave a round trip of 11 to 50 ms on loopback, and added that to its p99.

**Cause.** It timed two answers of the destination's agent. Both agents answer on ordinary threads, while a move's faults have realtime ones.

**Fix.** It asks eight times. From the quickest answer it takes off twice the spread of the answers, but goes no lower than the shortest round trip that TCP has seen. On a busy host that is the kernel's figure.

| option | verdict |
| --- | --- |
| The quickest of many answers | Our first guess. The quickest of those 20 answers still took 11 ms |
| Only the kernel's figure | It ends at the first proxy, such as a tunnel or the lab's link |
| Realtime threads for the question | The thread that greets strangers must not have that priority |

With once the spread taken off, eight of ten dry runs on that busy core gave under 3 ms, and the others 11 and 17. So we take off twice. On a busy host behind a proxy, the figure is now too low.

**Tests.** `RoundTripOfPath.*`, with answers like those above.
