# A step of the upgrade from b1b81e6d stranded running domains

**Partly fixed.** The step is corrected. Such a domain still needs the file or `--tls` for its first move.

Found by an independent test of fa98b1fa.

**How it showed.** The changelog said to delete the `allow-cleartext-*` files once all hosts were upgraded. After that, a domain with private memory that had started under b1b81e6d moved only with `--tls`, and a drain tried again without end.

**Cause.** A running domain keeps the adapter that it started with, and that of b1b81e6d takes no key from the agent.

**Fix.** The step now waits until every domain has moved or restarted. Whoever deleted the file too early can create it again.

**Test.** `test_a_domain_of_the_older_release_moves_without_leave_for_clear_text` in [test_libvirt_hosts_of_wire_9.py](../../../tests/libvirt/test_libvirt_hosts_of_wire_9.py) is expected to fail. No agent can change that: the refusal comes from code inside the running QEMU.
