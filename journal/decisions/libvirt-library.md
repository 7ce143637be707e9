# Why the agent does not use libvirt's library

## The problem
The agent puts six kinds of question to libvirtd, on its read-only socket. It speaks libvirt's RPC itself, with ten procedures by number: about 140 of the 291 lines of `src/agent/libvirt/libvirtd.cc`. A review asked for Debian's `libvirt-dev` in their place, and expected 200 lines fewer.

The agent asks most when libvirtd is stopped, restarting or holding a domain's lock. So each question has a deadline, of 100 ms, 1 s or 5 s, and the question for a job also ends within 2 ms once its answer is moot. No call of the library takes a deadline.

## The trial
[The trial](libvirt-library.patch) asks for a running domain's state through libvirt 9.0.0, on a new connection each time, as the agent does. It ran once, on 32 cores at a load of 150 to 280, so its times are those of a crowded host.

| way | result | keeps 100 ms? |
| --- | --- | --- |
| In the process, libvirtd healthy | median 9.5 ms, worst 38, of 100 | yes |
| The same, libvirtd stopped before the call | `virConnectOpenReadOnly()` had not returned after 15 s | no |
| With the shortest keepalive, libvirtd stopped once the connection is open | fails after 1.05 s | no. It counts whole seconds, and begins only after the open |
| A child process for each question, libvirtd healthy | median 171 ms, worst 616, of 100 | no: a healthy libvirtd would pass for one that hangs |
| Through a socket of ours, which hangs up at the deadline | fails after 118 ms | nearly |

A worker thread that is left behind at the deadline was not tried. It stays until libvirtd answers, so a libvirtd that hangs would collect one for each question. Nor was a child that lasts: it needs a protocol of our own for the six questions and the events, which is what was to go.

## The choice
The RPC stays. Only the last way keeps the deadlines, and it adds more than it removes:
- A listening socket, a check of who calls it and a thread that copies both ways, for each question. The code that connects to libvirtd, waits and tells "away" from "no socket" would stay, inside that relay.
- The library's event loop, which is global to the process, and a bridge from its callbacks to the descriptor that the agent polls.
- 46 shared libraries beside the agent's 72, also on hosts without libvirt.

We estimate the relay and the bridge at as many lines as would go. They were not built. The numbers of the procedures never change, and the tests run against libvirt 9 and 11.

The review's guess was that a child process would keep the deadlines. It does end in time, but on a crowded host it cannot begin in time.
