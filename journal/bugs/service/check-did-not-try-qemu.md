# `check` said "ready" where no domain could attach

**Fixed.** Cost: `check` starts a QEMU, and a host whose usual QEMU cannot move VMs is "not ready" even if its VMs use another. `/etc/pageferry/qemu` names that one.

**How it showed.** On QEMU 11.1 every domain's log said "does not export hmp_cmds", every move failed, and `pageferry check` said "This host is ready".

**Cause.** It looked at libvirt's settings, and never at QEMU.

**Fix.** It starts the QEMU that domains get, with the adapter and an empty machine. The adapter opens that machine, starts the dirty log and saves the devices, and calls no agent.

| option | why not |
| --- | --- |
| Compare `--version` with a list | A build without modules, or a script in QEMU's place, has a good version and cannot be used |
| Look for the exports in QEMU's file | That is a second list to keep in step. And QEMU 11 also refused our file for the device state, which shows only in a save |
| Attach a real VM to the agent | It would show in lists and to the planner, and `check` changes nothing |

**Left.** The trial loads nothing, and runs as the caller and outside libvirt's sandbox.

**Tests.** [test_check_qemu.py](../../../tests/qemu/test_check_qemu.py), on copies of QEMU in which an export is misspelt.
