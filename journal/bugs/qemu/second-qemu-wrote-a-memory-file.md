# A second QEMU wrote into a running VM's memory before it was refused

**Fixed.** Cost: the refusal takes 3 s.

Suspected by an independent tester of the connectors, and reproduced by a developer.

**How it showed.** A second `pageferry run` named the `mem-path` file of a running VM. It was refused, as documented, but the running VM's memory had its ROM in it by then.

**Cause.** The adapter tried the file's lock only when QEMU had built and reset its machine.

**Fix.** `pageferry run` tries the lock of each file that the command line or a file for `-readconfig` names, before it starts QEMU. That left [a race](two-qemus-raced-for-a-memory-file.md), which is mended too.

**Failed attempt.** At first it did not wait, and so refused a QEMU whose predecessor on that file was just exiting. An independent tester found that.

**Test.** `test_a_second_qemu_writes_nothing_into_a_memory_file_that_is_in_use`.
