# `check` said "ready" of a host that could take no VM

**Fixed.** Cost: none. Real-time priority and idle cores, which are only warnings, are still tried as the caller.

Found by the audit, with `/dev/userfaultfd` closed to the VMMs' user.

**Cause.** The guide has root run it, and it tried everything as its caller.

**Fix.** As root it tries userfaultfd in a child that has become each of `local.vmm_users`, and reads the TLS files as the agent's user.

**Test.** `test_check_tries_as_the_users_of_the_vmms_and_of_the_agent` in [test_true_answers.py](../../../tests/reporting/test_true_answers.py).
