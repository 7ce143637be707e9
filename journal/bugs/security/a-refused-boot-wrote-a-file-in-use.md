# A refused boot wrote the file that the source was still sending

**Partly fixed.** The spoiled memory is no longer delivered as sound, but the VM is lost. Cost, only for memory in a named file: 128 bytes of each chunk are read after the pause, on a thread of ordinary priority.

Found by an independent test. A VMM on libpageferry died in postcopy, and its supervisor started it again on the same path. The new VMM loaded its kernel, or opened the file with `O_TRUNC`, and only then attached and was refused.
The agent went on sending the file. Up to 15 of 16 MiB arrived wrong, and the source said `completed` and `audit clean`.

**Cause.** [The file's lock](an-incoming-vmm-emptied-a-file-in-use.md) is advisory, and is first tried in `pageferry_attach()`. Nothing checked that the memory was still that of the pause, and no document told a VMM to attach first.

**Fix.** `PausedMemory` reads a probe of each chunk after the pause, and keeps the probes in the ledger's file for the next agent. Once the VMM has exited, each batch is sent only if the probes of its chunks and their neighbours are unchanged, and a chunk that had data does not pass for a hole. Otherwise the move ends as lost.
A probe is a sample, so a write of less than a chunk can pass. The audit therefore says `unknown` whenever a VMM has exited early and left a named file. The header and docs/vmm.md now say to attach before writing.

**Ways to save the VM.** These were weighed. Only the second was built.

| option | why not |
| --- | --- |
| Seal the file | Only a memfd can be sealed |
| Take the name away at the pause | An unlinked file cannot get its name back after a cancel. A renamed one stays behind for good after the very crash in question, with all its memory |
| Have the agent unlink it as the VMM dies | It races with the supervisor, and the agent's user may not write that directory |
| A write lease, which holds up `open()` | The kernel breaks it after 45 s, and refuses it if the file is open twice |
| Copy the rest as the VMM dies | It needs the memory twice, and takes far longer than a restart |
| Go by the file's time of change | A harmless `ftruncate()` to the same size changes it, which would lose a sound VM, and a store through a mapping need not |

**The attempt.** [The patch](a-refused-boot-wrote-a-file-in-use.patch) has the library exchange the file at the pause for an empty one of the same size and mode, and rename it back at the resume or the end. An attach is refused while the file that was set aside is locked. It saves the VM: the test of this bug passes, and the three that expect a lost VM see it arrive.
It was not kept, since it changes every move of a named file, for the sake of a VMM that breaks the rule to attach first.
- After a crash, a supervisor that removed its file left all 16 MiB of the trial's VM behind, under the other name. Nothing frees that if the VM never returns to that host.
- From reading the code: a VMM that is started for the way back just as the move ends opens the empty file, and the full one is then renamed over it, so the host needs the memory twice.
- Also from reading: the empty file lacks the old one's ACL and label, and a seccomp filter without `renameat2` would end a sound VM in its pause.

**Test.** [test_named_files.py](../../../tests/service/test_named_files.py), with the file emptied and zeroed, and with the agent restarted meanwhile. The test that asks for the VM to arrive is marked as a known issue.

**A bug in the fix,** which its tester found: a sound VM was lost as "written over". A balloon had freed a huge page that the host could not give back, so the agent's mapping broke amid the probes, and the rest were kept as zeros. Once the source's VMM had died, the file's true bytes passed for a change. That was harmless while probes were only hints. They are now read again from the file if the mapping has broken. `AMappingThatBreaksDuringTheProbesChangesNone` shows it.

**A false `audit stale`,** which that tester also showed: if the refused VMM wrote only memory that had been delivered, the VM arrived with every byte right, and the source exited with 18. So does fa98b1fa. A difference in a file that another program could write proves nothing, so the audit now says `unknown` there, and asks whether the VMM has exited only after it has read the memory. The cost is that a write which tracking has really missed is `unknown` too in that case. `test_a_sound_vm_is_not_called_stale_after_a_refused_vmm_has_written_its_file` shows it.
