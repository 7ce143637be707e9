# Any local user could keep all VMMs from the agent

**Fixed.** Cost: none. On a file system without ACLs a stranger can still connect, and is hung up on at once.

Found by the audit. A user on no list filled the socket's backlog, or passed a socket that lingered as the agent hung up. After a restart, a guest in postcopy stayed frozen.

**Cause.** With any listed user the socket had the mode 0666. Each refusal cost a sleep of 10 ms, and a close that [the caller could prolong](../service/lingering-sockets.md).

**Fix.** Both sockets get an ACL of the listed users and root. A refusal costs no sleep, and its close does not wait.

**Test.** `test_a_local_user_cannot_keep_a_vm_in_postcopy_from_its_agent` in [test_hostile_strangers.py](../../../tests/security/test_hostile_strangers.py). `UnixListener.AdmitsOnlyListedUsers` now also expects that a stranger cannot connect.
