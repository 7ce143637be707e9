# Running on newer QEMUs

**The problem.** The adapter reaches into QEMU by its exports, and knew 7.2 and 10.0. On 11.1 no VM attached, and on 8.2, 9.2 and 10.1 none got a dirty log.

| from | what changed | what we do |
| --- | --- | --- |
| 8.2, 9.2, 10.1 | Nothing that we use. Minimal builds of each passed all 46 of the log's tests in a trial | List them |
| 10.2 | The function that clears the log has lost its `cpu_` | Link either name |
| 11.0 | `hmp_cmds` is static | Call `hmp_cmds_for_target` |
| 11.0 | `fd:` takes no file | Give `file:/proc/self/fd/N`. 7.2 has no `file:`, so the version decides |
| 11.1 | An entry of the human monitor's table has 11 words, not 10 | Walk the table with each step, and take the one that finds `cont` |
| by 11.1 | The fields of a saved device come two words later, and each has lost its hint | Look that far, and read either layout |

**A wrong guess.** A trial on 11.2 had passed the log's tests, so we took its list for whole. It lacked the last row, without which no paused VM moves under KVM. `pageferry check` found that, since its machine was then still paused.

**Getting that QEMU.** Debian's newest suite needs its own C library. Installing it would change the machine, a chroot would hide the tests' files, and a script that names the loader would get the adapter preloaded.
So apt downloads all that it needs into a folder, and `patchelf` points the program there. It found this machine's firmware until it got a link named `qemu-bundle`.

**What ran on 11.1.3.** All tests that take each version in turn, under TCG and KVM, with moves from 7.2 and 10.0 on five CPU models and two machine types.
Two of `test_qemu_intruders.py`, which hold QEMU's own migration thread, do not finish. We do not know yet whether the fault is theirs or the adapter's. No Linux guest and no libvirt was tried.
