# Any local user can keep a host from being rebooted

**Open.** Cost: none, since nothing has changed.

Found by the audit. One read lock on a directory above the agent's socket passes for a VMM that is not attached, and the host gets no turn to reboot until that process ends.

**Cause.** VMMs lock directories that everyone can open.

**No fix was tried.** The audit proposed a file that only the listed users can open. But VMMs keep their old library until they move, and one whose user is missing from the list could not lock that file. A host would then be rebooted under a running VM, which is worse.
Nor can a stranger's lock be passed over: the kernel names no owner for a lock of this kind, and shows only one of those that overlap.

**Test.** `test_a_local_user_cannot_keep_an_empty_host_from_rebooting` in [test_hostile_strangers.py](../tests/test_hostile_strangers.py), which is expected to fail.
