# `--check-config` passed files with which the agent could not start

**Fixed.** Cost: it has to run on the host that the file is for. It cannot tell whether another program has one of the ports.

Found by an independent tester of what operators do. The runbook has them reload before a restart, as a check. It passed a bad `threads.cpus`, planner, boot id, address or socket, and the restart left a guest frozen.

**Cause.** It loaded only the file and the certificates.

**Fix.** It also tries the cores, the address, the sockets' paths and `[fleet]`, by the code that a start uses. The planner's tries its address.

**Test.** `test_the_check_of_a_configuration_fails_if_a_start_would` in [test_packaging.py](../../../tests/service/test_packaging.py).
