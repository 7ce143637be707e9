# `pageferry check` said "ready" of files with which the agent cannot start

**Fixed.** Cost: a user who may not make the agent's sockets gets a warning.

Found by an independent tester of the operator's side, with a bad `threads.cpus`, and a socket's path that was a file or a folder.

**Cause.** `check` only read the file, whereas the agent's `--check-config` also tries what it names.

**Fix.** Both use `check_startable()`.

**Test.** `test_check_finds_what_would_keep_the_agent_from_starting`.
