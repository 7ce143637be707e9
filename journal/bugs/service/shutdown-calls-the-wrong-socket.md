# A shutdown does not find a socket whose key is quoted

**Fixed.** Cost: none.

Found by an independent tester of the security fixes.

The configuration named another API socket with a quoted key, `"api_socket" = ...`, which the agent accepts. On an idle host `end-migrations` kept calling the default socket. So every shutdown would take the unit's 25 minutes, and cancel no move. With a bare key it exited at once.

**Cause.** The script reads the TOML file with `sed`, which knows only a bare key at the start of a line. It would miss an inline table too.

**Fix.** The script asks `pageferry-agent --print-socket`, which reads only that key, so that a slip elsewhere in the file hides no running agent.

**Failed attempt.** A better pattern still misread escapes, a quote within the path, a string in triple quotes, and an inline table with `#` in an earlier value.

**Test.** `test_a_shutdown_finds_the_agent_however_its_socket_is_written` and the next, in [test_shutdown_and_reload.py](../../../tests/service/test_shutdown_and_reload.py).
