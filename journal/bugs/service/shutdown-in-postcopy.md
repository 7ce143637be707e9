# An orderly shutdown did not wait for postcopy

**Fixed.** Cost: a move that is stuck past its handover keeps the host up until somebody acts, and a VMM can bring that about. Once a shutdown has met such a move, systemd no longer ends it by force after 30 minutes.

Found by the audit. `systemctl poweroff` at the source took 0.3 s, and the VM was lost.

**Cause.** The agent stops at once on SIGTERM, as an upgrade needs it to, and no unit held a shutdown up.

**Fix.** `pageferry-shutdown.service` is stopped before the VMs, libvirt, the agent and the network. If the host is going down, it cancels what can be cancelled and waits for the rest.
systemd restarts no service during a shutdown, so it runs an agent itself if there is none.

Waiting in the agent would not do: systemd would stop the VMMs and libvirt meanwhile. The audit's trial unit missed moves in the handover, and took an agent that did not answer for one without moves.

**The first fix gave up after 25 minutes, and knew nothing of QEMU's own migration.** Both were known by reading. With the packages under systemd, and the two timeouts cut to 6 and 12 s, a domain was lost with its destination.
Now the script extends its unit's timeout for as long as a move is in its handover or postcopy, and lifts the one on `poweroff.target` and `reboot.target` by a file in /run. The same move then took 23 s of the shutdown, and completed.
sshd stays up meanwhile, so that root has a way out, which we tried too. The script also asks libvirtd about each domain whose status file tells of a migration.

| not chosen | why |
| --- | --- |
| No timeouts in the packaged files | A host would then never get over a unit that hangs for any other reason |
| No limit either while nobody answers | An idle host whose agent cannot start would never go down |
| Wait for QEMU's own precopy to this host | The domain would arrive only to be shut down, where now it stays at its source |
| Destroy such a domain at once | libvirt has no cancel at a destination, and that loses a domain whose postcopy has just begun |

**The third fix.** QEMU's own precopy to this host could still reach its postcopy while the host stopped its other domains, and a move of which no agent told got only 25 minutes.
- The script now resets the connections that the arriving QEMU has accepted, by `ss -K`, and waits until libvirt's job has gone. The source keeps the domain. Only sockets at a port where that QEMU listens, or in libvirt's default range, are reset: our emulator closes its listener once the stream has come, and a reset of all of QEMU's sockets would cut its network disks. `ss`'s filter `autobound` cannot tell accepted sockets from others. Where nothing matches, as with a tunnel, the shutdown waits for the move.
- While no agent answers, the link that the agent keeps for each open move lifts the limits. The first plan went by the `.handed-over` link, which only a source has. So a precopy now holds up a host whose agent cannot start: what cannot be known is not taken for safe. An idle host still goes down.

**The limit.** A source that begins its postcopy in the milliseconds between the script's look and the reset has that postcopy cut. The destination cannot know of the source's switch before it hears of it.

At first a move that libvirt calls `post-copy failed` got 25 minutes too, until a second reader saw that any cut is called so. Such a domain now holds the host up until it is resumed or destroyed.

**Test.** [test_shutdown_and_reload.py](../../../tests/service/test_shutdown_and_reload.py) has the timeouts, as far as the script goes, and two real libvirtds. The tests of a shutdown in [test_packaging.py](../../../tests/service/test_packaging.py) run the script on real agents. A claim of `./dev package --try` powers a host off under systemd.
