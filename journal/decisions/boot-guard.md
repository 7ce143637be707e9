# One home for the boot guard

## The problem
A review followed one `pageferry run` through the code. It evaluated the same rule six times, from nine folders. Each decision was mixed with the reading of its evidence, so only system tests reached it, and none of those ran under a sanitizer. The search for a VM that had left took its next host out of the text of an error. Six files each wrote a link under a draft's name and renamed it.

A mistake here runs a VM twice, and VMMs and agents of the last release read the same links and frames. So nothing was to change that either could notice.

## The choice
| part | where | |
| --- | --- | --- |
| The rule | `src/vmm/boot_guard/rule` | Pure. Two checks, of open moves and of a departure, serve the command, the VMM and the agent. Having no agent is having no way to the other hosts |
| The search, and a host's answer | the same | Pure, on an `Answer` with five kinds |
| Frames | `src/agent/boot_guard/question_form.cc` | A question of version 10 is answered by a `Whereabouts`, which has those kinds and fields for the next host. This is the only file that writes or reads the text of version 9 |
| Reading | `src/vmm/boot_guard`, `src/agent/boot_guard` | In the order that it had |
| Links | `src/os/link_store.h` | For all six writers |

The rule is still evaluated as often. Each time has its reason: before QEMU opens a disk, before the call to the agent, and after that call, since a move can begin in between.

| not chosen | why |
| --- | --- |
| One function that takes all evidence as a value | The order of the reads is part of the proof, and the search takes seconds between two of them |
| The rule in `src/core/ownership` | libpageferry would link the whole core |
| Fields for the asker in version 10 | An asker cannot know that its peer has version 10, so it would have to send the text as well. We first said the same of the answer. But the host that answers knows the asker's version, and between two of today's agents no reason now decides anything |
| New fields at the end of `Prospect` and `Reject` | A `Reject` has no version to guard them by, and an answer would still be spread over two frames |
| Guarded boots in the simulator's family `boots` | Its boots pass the guard on purpose, to try what lies behind it. New dice would also have changed every stored seed |

## What the simulator checks
Whenever an agent starts, a VMM attaches or a migration stops, each host works out its answer for each VM that runs on it, and the rule has to refuse a boot at the source. It draws no dice. The planted bug `unheard_vmm_is_denied` shows that it notices. Notices and chains of records are left to unit tests and [the model](../../lab/model/README.md#boots).

In about one seed of 9,000 it found a window that had always been there. A destination [denied a VM just after `abandon`](../bugs/ownership/abandoned-vm-was-denied.md).

## What differs
- All drafts are now named `.NAME.new`. Older programs pass over those as they did over their own.
- An agent that cannot write that a boot has found no fence now still treats that boot as unfenced. It used to admit it on silence.
- An error of `readdir()` among the notices refuses a boot. It used to end the list.

## Under AddressSanitizer
The unit tests of the fence, the rule and `src/os` pass with ASan and UBSan. So did the 501 system tests of `tests/fence` and `tests/boot_guard`, apart from the known issues and the new test of an abandoned VM, whose cure those programs lacked. Neither sanitizer reported anything. Leaks were not looked for in QEMU.

That took several runs, at loads of 100 to 380. Five tests first failed because a source gave up on its destination after 8 s, before the pause. In one more, `virsh create` did not return within 120 s, which was not traced. All six passed when they were run again.

| what has to be arranged | why |
| --- | --- |
| Preload ASan's runtime and libstdc++ only into `pageferry run` and `pageferry-qemu`, with `verify_asan_link_order=0` | QEMU takes the instrumented adapter only then. We first preloaded them into all of pytest: the last release's agent then ends as it starts, and `qemu-img` and `apt-get` can hang |
| Compile the small VMMs of `tests/shims` with the sanitizers | They link the instrumented libpageferry |

The rig does neither, so CI does not run these tests under a sanitizer.

## The parser of qcow2
It runs inside QEMU, on images that tenants bring, and had no fuzzer. [The new one](../../lab/fuzz/qcow2.cc) builds a sound image, compares its digest with that of the same disk raw, and then damages it. We had seen by reading that the caller heard only of clusters with data. So four million entries that name one empty table of 2 MiB would have kept a thread reading 8 TB, with no way to stop it. The fuzzer's check for that failed at its first input. With that cured, 131,000 inputs in seven minutes found nothing under ASan and UBSan.
