# A grant refused no start in the lab's OpenStack

**Fixed.** An independent test found it, when a rollout rebooted a host with two instances that had started during its patch. A real host was not affected.

The agent posts its grant with the boot id, and libvirt's hook ignores a grant of another boot. In a container the hook saw the container's id, and the agent's sandbox showed it the machine's.
The lab now binds the container's id into that sandbox. The patch of `./dev demo nova` tries to start a domain, and the demo fails unless the grant refuses it.
