# Domains are listed from libvirtd's files, and moved by the operator's command

> **Partly replaced.** Under OpenStack, [Nova moves the domains](draining-through-nova.md).

**Problem.** A drain must not move a domain behind libvirt's back, and no host may reboot under a domain, even one that
pageferry cannot move or has never heard of.

**Options.** The agent can learn of domains from the emulator wrapper, from libvirt's API, or from the files that libvirtd keeps
for its own restart. It can move one through libvirt's API, or run a command.

**Choice.** It reads the files, and runs a command. Both live in a layer around the agent that only operators and planners see.

## Listing
| | finds a domain with QEMU's own emulator | works while libvirtd is down | |
| --- | --- | --- | --- |
| A lock held by the wrapper | no | yes | A lock says only that something is there. The planner sends no VM to such a host, so one VFIO domain on each would stop all drains |
| libvirt's API | yes | no | A library to link, and a call that can hang |
| `/run/libvirt/qemu/*.xml` | yes | yes | Not an interface that libvirt promises. Only the names and the pid files are read |

The status files are root's alone, so memory comes from QEMU's command line in `/proc`. That is read once for each QEMU, because
reading it takes the lock of an address space that is serving faults. Memory that is plugged in later is not counted.
A file that outlives its QEMU blocks a reboot until libvirtd is back, which is the safe way to be wrong.

## Moving
Write access to libvirt is as good as root, and the agent listens on the network. So the packaged command is
`systemctl start pageferry-move-domain@DOMAIN:HOST`, which polkit allows and nothing else. It also outlives a restart of the agent.
Under Nova the script calls Nova, which an API client of ours could not.

The command's exit code alone is not believed. A move is complete if the domain has left libvirt's list, and has failed if it is still
there. It does not end before the command does, since libvirt may go on with QEMU's own migration.

One order can lead to a migration of ours, or to none. It is shown as one migration, which takes on the agent's id once there is one.
A fixed id of its own was the first plan. It would be forgotten when the agent restarts, and a planner would then count the move twice.

## What the chaos added
libvirt ends the source's QEMU as soon as the move is over. If the agent is down just then, the ledger goes with it, and the next agent
waited for ever for that QEMU to attach. Now such a move shows as ended, with an unknown outcome, once libvirt no longer lists the domain.
Its record on disk stays open, and it still pauses a rollout if no planner has heard the ending.
