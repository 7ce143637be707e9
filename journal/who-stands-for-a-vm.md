# Who may stand for a VM

**Problem.** The agent gave a VM to the first VMM that waited under its name and ticket, and the ticket was a hash of a UUID that
anyone can read in `/proc`. An independent audit had a VMM of another user receive a domain's memory and then claim it, so that no host had
the domain. The same held without libvirt, and at a source: a VMM could call itself `db1`, be drained, and so have the launcher
start the real `db1`, with its disks, on the liar's memory. `tests/test_impostors.py` shows each, and all of it failed before.

**Options.** A secret for each VM or move, or the kernel's word on the process that connected.

**Choice.** The kernel's word, by [one rule](../docs/vmm.md#trust) for both ends. A secret would have to pass through libvirt, systemd
and a command line unseen, and be known again after the agent restarts.

## Under libvirt
| option | what came of it |
| --- | --- |
| The number in libvirt's pid file, as the audit advised | It outlasts its process while libvirtd is down, and ids are used again. QEMU also inherits the file, open for writing |
| That, and the process's time of birth against the file's | It compares two clocks, and a write moves the file's |
| **The lock on the pid file** | libvirt takes a POSIX lock on it before it executes QEMU, and leaves it to QEMU. `F_GETLK` names the holder in our own pid namespace, and the lock ends with the process. Seen with libvirt 9.0 |

Anyone can lock a stale file for reading, so only a lock for writing counts.

A domain with an odd name goes by its UUID, which the agent can read only in a command line that QEMU can rewrite. The first cure refused a UUID that two
domains claimed. That was wrong: a liar is the only claimant on any host that lacks the real domain, as when that has just died there. Now such a domain's ticket is a hash
of libvirt's name for it, which the agent can check. A liar can take the UUID, but not the ticket that the other end demands.

## Without libvirt
| option | what came of it |
| --- | --- |
| Check only launched VMMs | It leaves the source open, and a thief need only wait first |
| The launcher prints its VMM's id | It says nothing of a VM that was booted here |
| Pid files that the units write | Root would write in the agent's folder, and the VMM may attach before the file is there |
| **The unit's name, from the cgroup** | It needs no state, and covers VMs that were running before the upgrade |
| Holding a ledger as proof after a restart | A ledger can be passed on, and stays valid after its VM has left |
| **A file for each launched process**, by id and time of birth | It is for launchers that change user without systemd. It lies beside the socket and not on the disk, since a move must outlive the disk |

Root and the agent's user may have any name but a domain's. Keeping them from a launched VMM's VM would break launchers that leave the
VMM to a daemon, and they can read the host's key.

## One user's processes can open each other's memory
Turning `PR_SET_DUMPABLE` off in the adapter was not built. A thief can open `/proc/PID/mem` between the `exec` and that call, and
keep it. It would also end QEMU's core dumps, and close its own pagemap to it. The packaged units have `PrivateUsers=yes` instead, which holds from
before the `exec`. Under libvirt this is sVirt's job, with or without pageferry.

## The ticket
It stays as it is on the wire, so neighbouring versions work together. It says that a VM has a manager, catches two VMs that were given one name, and stands in for
an odd name. An odd-named domain whose QEMU began before this change has the old ticket, and is refused until it is started again.
