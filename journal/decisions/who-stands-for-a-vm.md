# Who may stand for a VM

**Problem.** The agent gave a VM to the first VMM that waited under its name and ticket, and the ticket was a hash of a UUID that
anyone can read in `/proc`. An independent audit had a VMM of another user receive a domain's memory and then claim it, so that no host had
the domain. The same held without libvirt, and at a source: a VMM could call itself `db1`, be drained, and so have the launcher
start the real `db1`, with its disks, on the liar's memory. `tests/security/test_impostors.py` shows each, and all of it failed before.

**Options.** A secret for each VM or move, or the kernel's word on the process that connected.

**Choice.** The kernel's word, by [one rule](../../docs/security.md#who-may-stand-for-a-vm) for both ends. A secret would have to pass through libvirt, systemd
and a command line unseen, and be known again after the agent restarts.

## Under libvirt
| option | what came of it |
| --- | --- |
| The number in libvirt's pid file, as the audit advised | It outlasts its process while libvirtd is down, and ids are used again. QEMU also inherits the file, open for writing |
| That, and the process's time of birth against the file's | It compares two clocks, and a write moves the file's |
| **The lock on the pid file** | libvirt takes a POSIX lock on it before it executes QEMU, and leaves it to QEMU. `F_GETLK` names the holder in our own pid namespace, and the lock ends with the process. Seen with libvirt 9.0 |

Anyone can lock a stale file for reading, so only a lock for writing counts.

A domain with an odd name goes by its UUID, which the agent can read only in a command line that QEMU can rewrite. The first cure refused a UUID that two
domains claimed. That was wrong: a liar is the only claimant on any host that lacks the real domain, as when that has just died there. The second made such a domain's ticket a hash
of libvirt's name for it, which the agent could check. That was wrong too: see [below](#a-name-is-not-a-domain).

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

## A name is not a domain
We had proved on each host that a process is the QEMU of the domain of some name, and guessed that libvirt keeps names apart across a move. A second independent audit
stole a domain twice, from a tenant's own genuine QEMU. Once the tenant had `db1` at the destination, so the operator used `--dname`, and the source still asked for `db1`.
Once the victim went by its UUID, and the tenant's domain had that for its name. The hash of a name could also be made to collide, and a VMM could rewrite the ticket in its ledger.

| option | what came of it |
| --- | --- |
| A nonce on libvirt's own migration socket, as the audit advised | That socket is in the clear, and anyone can connect to the port. A tenant with a friend on the network reads a nonce, or replaces a commitment. QEMUs that are already running would send none |
| The UUID from libvirt's status file | Only root can read it, and it holds passwords. The agent would need to read every file of the host |
| The UUID from a hook of libvirt's | More code that runs as root, and a file to keep in step |
| `virsh domuuid` | It takes a name such as `7` for the number of another domain |
| **The UUID from libvirtd's read-only socket** | Three or four calls of a protocol that never changes. It is asked only as a move begins, when libvirtd is running anyway, so attaching and restarts do without it |

The whole UUID could have been a new field of `Hello`. But an older destination skips what it does not know, and would still have been fooled. Instead the ticket is
now a SHA-256 of the UUID and of the move's id and key. Those are random and drawn after the VMMs have attached, so its 63 bits cannot be searched for beforehand.
Neither the wire nor the ledger's layout changes, and running QEMUs need no restart. An older agent at either end finds that the tickets differ, and the domain stays.

The ticket and the key are now in the name of the ledger's memfd. A ledger with the older name is still taken, since an upgrade in postcopy must not strand a VM, but it may not begin a move.
An older agent does not take the new name, so go back to one only while nothing moves.

`--dname` still fails with the domain at the source. Moving it would take a lookup by UUID among all waiting VMMs, and a migration that has two names.
