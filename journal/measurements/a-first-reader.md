# The manual, followed by a first reader

**The question.** Can someone who has not read the code install pageferry from its guides, and explain its design from [architecture.md](../../docs/architecture.md) alone?

**The method.** The reader was a model that had seen none of the code. It typed the commands of the README, install.md, libvirt.md, qemu.md and fleet.md, with mistakes on purpose, on five containers with the Debian 13 packages of fa98b1fa.
It then cut the link in postcopy, and followed the recipes for a stuck migration, for giving up, and for a refused start.
The guests were memtest86+ and bare firmware under TCG. The containers shared no disk, and a reboot was only a new boot id and an emptied `/run/pageferry`.

## The design, from architecture.md alone
**A fault.** A vCPU touches an unmapped page, and the kernel parks it and tells the agent. If all the page's blocks are known to be final, the agent maps it. Otherwise it asks the source on an urgent lane.
The source hashes what may have changed, and sends only that, ahead of all bulk. The thread that completes the page maps it, which wakes the vCPU.

**Who may run a VM.** The source may, until it has written down and said that it hands the VM over. The destination may once it has heard that. Only the destination's promise gives the VM back, and no timeout does.
The two hosts refuse a fresh boot meanwhile, and a lock and a record on shared storage refuse one on a third host. An operator decides in place of a host that is gone.

The second account agreed with the code's own description. The first was right about a fault, but the page had misled in four ways:

| the page | the code |
| --- | --- |
| Suggests that each first touch of a page goes through the agent | Long runs of settled pages leave the userfaultfd before the VM resumes, and the agent maps the rest as they settle |
| Each frame is read straight into the VM's memory | Whole blocks are. Patches are applied there |
| The threads have real-time priority | Not by default on under eight cores |
| A vCPU can never see an outdated page | It can if the dirty log missed a write, which the audit reports |

## What the reader stumbled on
| stumble | what was done |
| --- | --- |
| fleet.md could not be followed. It named five flags of etcd and none for its peers, and gave no command for the planners' files | The guide sets a cell up from nothing, and `./dev package --try` follows it, with a drain and a rollout |
| `hosts` shows states that no page listed | fleet.md lists them |
| A host in a container is never drained, since its agent cannot see every process | That is by design, and `check` says so. fleet.md now names the setting for test hosts |
| The README's `virsh migrate` has no postcopy. Even with `--postcopy`, a busy guest was still in pass 15 after 22 s | libvirt.md says beside its example that postcopy needs an order. With `--postcopy-after-precopy` the guest moved in 6 s |
| A VM's script was missing at the destination. The error said to run "the launcher sh" by hand, and the unit said only "Assertion failed" | The error names the unit's journal, and install.md explains that phrase |
| A boot at the old host was refused with the override first, and "runs there" last | That refusal gives its cause first |
| `systemctl start pageferry-vm@NAME` succeeds although the boot is then refused | install.md says so |

**A wrong guess.** `certs host` looked wrong for etcd. Its certificates allow both serverAuth and clientAuth, which is what etcd's members need, and they work with the etcd of both Debians. Only the advice that it prints does not fit, and the guide says so.

**Left as it is.**
- An agent with a bad configuration is retried each second. A `systemctl start` just after the cure can report the last failed try, although the next one succeeds.
- A destination with an outdated copy of a writable image is refused in the pause, and `status` says only that the VMM's load failed.
- `hosts` counts one VM too many, with no note, for a host whose agent cannot see every process. `drain` and `check` give the reason.

About twenty other mistakes, such as a wrong name, a missing unit, an unreadable key, an unlisted source or an override at the wrong moment, each got an error that named the cause or the cure.

## Building the packages
Each release compiled everything in its clean root, which took 10 to 13 minutes on six busy cores. The roots now share a compiler's cache for each release. With it, a build some commits later took 4 minutes.
