# A refused boot wrote the file that the source was still sending

**Partly fixed.** The spoiled memory is no longer delivered as sound, but the VM is lost. Cost, only for memory in a named file: 128 bytes of each chunk are read after the pause, on a thread of ordinary priority.

Found by an independent test. A VMM on libpageferry died in postcopy, and its supervisor started it again on the same path. The new VMM loaded its kernel, or opened the file with `O_TRUNC`, and only then attached and was refused.
The agent went on sending the file. Up to 15 of 16 MiB arrived wrong, and the source said `completed` and `audit clean`.

**Cause.** [The file's lock](an-incoming-vmm-emptied-a-file-in-use.md) is advisory, and is first tried in `pageferry_attach()`. Nothing checked that the memory was still that of the pause, and no document told a VMM to attach first.

**Fix.** `PausedMemory` reads a probe of each chunk after the pause, and keeps the probes in the ledger's file for the next agent. Once the VMM has exited, each batch is sent only if the probes of its chunks and their neighbours are unchanged, and a chunk that had data does not pass for a hole. Otherwise the move ends as lost.
A probe is a sample, so a write of less than a chunk can pass. The audit therefore says `unknown` whenever a VMM has exited early and left a named file. The header and docs/vmm.md now say to attach before writing.

**Ways to save the VM.** These were weighed, and none was built.

| option | why not |
| --- | --- |
| Seal the file | Only a memfd can be sealed |
| Take the name away at the pause | An unlinked file cannot get its name back after a cancel. A renamed one stays behind for good after the very crash in question, with all its memory |
| Have the agent unlink it as the VMM dies | It races with the supervisor, and the agent's user may not write that directory |
| A write lease, which holds up `open()` | The kernel breaks it after 45 s, and refuses it if the file is open twice |
| Copy the rest as the VMM dies | It needs the memory twice, and takes far longer than a restart |
| Go by the file's time of change | A harmless `ftruncate()` to the same size changes it, which would lose a sound VM, and a store through a mapping need not |

**Test.** [test_named_files.py](../../../tests/service/test_named_files.py), with the file emptied and zeroed, and with the agent restarted meanwhile. The test that asks for the VM to arrive is marked as a known issue.

**A bug in the fix,** which its tester found: a sound VM was lost as "written over". A balloon had freed a huge page that the host could not give back, so the agent's mapping broke amid the probes, and the rest were kept as zeros. Once the source's VMM had died, the file's true bytes passed for a change. That was harmless while probes were only hints. They are now read again from the file if the mapping has broken. `AMappingThatBreaksDuringTheProbesChangesNone` shows it.

**Still open,** as that tester also showed: if the refused VMM writes only memory that has been delivered, the VM arrives with every byte right, and the source says `audit stale` and exits with 18. So does fa98b1fa. It takes `PAGEFERRY_TRACKED_WRITES` or a dirty log. `Outgoing::audit` marks the audit of such a file as incomplete, but `verdict()` puts stale blocks first.
No cure has been tried. The audit could say `unknown` if the VMM has exited, before or during it, and a probe has changed. `test_a_sound_vm_is_not_called_stale_after_a_refused_vmm_has_written_its_file` is marked as a known issue.
