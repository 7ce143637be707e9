# Of two QEMUs that started at once on a memory file, one wrote into the other's VM

**Fixed.** Cost: `-readconfig` of a pipe is refused. A QEMU that fails to start may leave an empty file at its `mem-path`.

Found by an independent tester, in what [the first cure](second-qemu-wrote-a-memory-file.md) had left.

**How it showed.** A slow QEMU found the file free. A second one started, and got it. The first then wrote its ROM there, and only then was refused.

**Cause.** `pageferry run` only tried the lock, and the adapter took it once QEMU had reset its machine. A file that did not exist yet was not looked at.

**Fix.** `pageferry run` makes the file if it is missing, and takes its lock. QEMU inherits that descriptor, and the adapter gives the agent the one that has the lock.

**Test.** `test_of_two_qemus_that_start_at_once_on_a_file_the_later_is_refused`.
