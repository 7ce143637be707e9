# How a host's domains get pageferry without naming it

**Problem.** Nova writes no `<emulator>`, so a host that followed the guide never used pageferry, and `check` called it
ready. A domain that does name `pageferry-qemu` cannot move to a host without the package ("Cannot check QEMU binary"),
so a fleet could not be converted host by host either.

**Choice.** `pageferry adopt` makes QEMU's own path a link to the emulator, and has dpkg keep QEMU beside it. The XML is
then the same on every host, and a running domain gets pageferry with its next move.

| option | why not |
| --- | --- |
| Change Nova, or rewrite the XML in a hook | A fork of Nova; and the rewritten path travels with the domain to hosts that lack it |
| A link in `/usr/local/bin`, which libvirt finds first | Tried by hand: the same fault, and no running domain is adopted |
| Divert as the package is installed | An upgrade would change every domain of a host that had chosen a few. Weighed on paper |
| `dpkg-divert --rename`, and two links | Tried by hand, and it moved VMs. But there is no QEMU between the commands, and none after a purge |

## The order of the steps
Each step is one `rename`. The hard case is an interruption, then an upgrade of QEMU, and only then a second run. An old
program is not good enough, since QEMU refuses the modules of another build, and Debian's TCG is one.

| order | interrupted before the last step, and QEMU upgraded |
| --- | --- |
| Hard link to `.distrib`, divert, replace the path | dpkg writes `.distrib`, and the path keeps the **old** program |
| Hard link, replace the path, divert (chosen) | dpkg overwrites our link with the new QEMU. The host is merely not adopted |

Undoing is the mirror image. For the same reason the emulator uses `.distrib` only while the usual path leads to itself,
and `/etc/pageferry/qemu` is not used for this: that link would outlive the overwriting, and name a stale program.
The price is that the emulator of 0.1.0+1010 cannot find QEMU on an adopted host, so `prerm` undoes before going back to it.

The test kills the command before each of its changes, and then upgrades QEMU with a real dpkg. It found one mistake: a
draft of the link stayed in `/usr/bin` for good, when the upgrade had made its step needless.

## Edits that can be undone
A backup copy would lose what the operator has changed since. A separate record of the edits can disagree with the file
after a crash. So each edit carries a comment, and is written in the same `rename`. toml++ drops comments when it writes,
so the text is edited, parsed again, and kept only if exactly the wanted value has changed.

## What else starts that path
- People and tools start QEMU with `-uuid` too. The emulator refuses a domain whose monitor it cannot find, since that
  would move in the clear, and would have refused those. Under QEMU's name it now does so only for libvirt's command lines.
- `pageferry run -- qemu-system-x86_64` would have preloaded the adapter into the emulator. It now goes straight to QEMU.
- `/usr/bin/kvm` is a link to the path, and QEMU reads its own name, so that is passed on.
- libvirt's hook kept the XML only of domains that name `pageferry-qemu`. It now follows the link.

## Gaps that were closed later
- `adopt` restarted libvirtd without looking for moves. It now reads libvirtd's files for a migration's job just before that step, and stops there.
  Refusing at the start instead would have kept `--undo`, and so a package's removal, from giving QEMU its path back.
- After `--undo` the hook took a domain for QEMU's own, by its path, and kept no XML. It now also goes by the agent's notice of a move.
- A QEMU user other than `libvirt-qemu` was not put in the group `pageferry-vm`. `--undo` leaves it there, since nothing records who added it.
