# Postcopy at our moment, by the manager's order

**Problem.** Under libvirt only the manager orders postcopy, and it cannot see when precopy has stopped gaining. Nova goes by a timer: 800 s for each GiB by default, which is 114 hours for 512 GiB, and a short one ended precopy in its first pass. So our own script [slowed guests instead](../bugs/libvirt/drains-slowed-domains-and-ignored-deadlines.md).

| option | result |
| --- | --- |
| Switch over by ourselves, as `migration.early_postcopy` did | Removed earlier. Nova did not know of the postcopy, recorded the wrong host when its timeout fell within it, and a hard reboot then ran the VM twice |
| `--postcopy-after-precopy` | Always after one pass, also where three would have needed no postcopy. Nova does not have it |
| Give the agent libvirt's socket, or Nova's credentials | The first is as good as root. Either ties us to one manager |
| **Run an operator's command with the domain's UUID** | Chosen |

**Choice.** The moment is the one at which a VM without a manager would be switched over: the passes have done what they can, and the rest does not fit the downtime. An operator's `postcopy` and a drain's deadline bring it forward. The core is unchanged, and still waits for libvirt's `migrate-start-postcopy`. So whatever the command does, the manager knows of every postcopy, and a command that fails or hangs changes nothing.

- It runs only if the move permits postcopy. Nova's force-complete would otherwise pause the guest.
- The UUID comes from libvirtd, since a QEMU can rewrite its command line.
- It is tried again after 2 s, and then ever more rarely, up to once a minute. That is also so after a success that brings no order.
- It is killed after a minute, and when its move ends, so that it cannot hit the next one.

The packaged command goes to libvirt directly, which is behind the back of any manager above that. So it refuses a domain with metadata, but for virt-install's. A list of known managers would have let an unknown one through.

**What stays.** It does not wait for another VM's postcopy on the same link, as a VM without a manager does for up to 10 s. Nothing was measured: the gain is that of postcopy over [a throttle](postcopy-cap.md).
