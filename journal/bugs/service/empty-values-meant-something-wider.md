# An empty or zero value meant something wider

**Fixed.** Cost: a script that passed an empty value, or `--deadline 0s`, for the default has to leave the option out.

Found by an independent tester of the operator's tools. With a variable that was not set, `rollout start --cell "$CELL"` started in all cells, and `retry --to ""` sent the only copy to the destination that the operator meant to leave. `run --from ""` would take the VM from any host, and `rollout start --name ""` was today's date. `drain --deadline 0s` had no deadline.

**Cause.** Each is how the command holds an option that was not given.

**Fix.** The command refuses all five as bad usage.

**Test.** `AnEmptyOrZeroValueDoesNotStandForTheDefault` in [main_test.cc](../../../src/cli/main_test.cc).
